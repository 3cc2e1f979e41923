# Reading a prefix at one point

## Problem

`kv export`, `exec` and `sync` listed a prefix, and then read its keys in batches. With one writer that renames a key without pause,
22 of 60 exports of a prefix of four keys showed a state that never existed, and 2 of 2 of a prefix of 150,000. The updates of `sync`
had the same fault: they read the latest values of the keys in one batch of changes, beside older values of keys whose changes were on their way.

## Options

| Option | Why not |
|---|---|
| Read, then check the change log, and repeat until nothing has changed | Never ends under a steady writer |
| Read only the changed keys again, with the check in the same query | Never ends if each write has a new name: the client is always one name behind |
| Read the version that the change log names | That version may be deleted, pruned or purged by then |
| Replicas pin a state for a client | Memory that any reader can hold for as long as it likes |
| A query for the values of all keys changed since a cursor | Correct, but the read audit names keys from the query, and this one names none |
| **A query may name a recent block; the change log bridges the rest** | Chosen |

Only the last was built. The others fail on paper.

## Design

A round takes a point, a block that q replicas have executed, and reads at it: the whole prefix the first time, and later what the change log shows
since the previous point. If the point expires in mid-round, the round goes on in later states and another follows. Every value is thus from its
round's point or later, so any difference from the next point is in the log between the two. A round that keeps its point, or finds nothing to read, ends it.
Rounds shrink if the reader is faster than the writers; after 32 it reports that it is not.

- **The log decides when a point expires**, after 1.5 s of log time, and not each replica's history. Otherwise correct replicas would give different answers
  at one sequence number. One that has lost the state early returns an error, and the client waits for the expiry at worst.
- **Access is checked twice**, at the point and in the state in which the query is asked, or a revoked reader would have 1.5 s more. A first version checked the
  replica's latest state and refused. That made an answer depend on how far a replica is ahead, so the result is now `CURSOR_TOO_OLD`, and the next read is denied.
- An expiry hides a value before its timer enters the change log, so the client drops values that have expired by the point's time. An *update* cannot do that for
  keys that it does not read: if more keys expire together than one block's timers handle, a follower sees them go in several steps.
- A first round that takes over 10 minutes fails with `ErrCursorTooOld`.

## Result

Seven replicas on eight cores of a machine with a load average of 50 to 80; one run each, so the times mean little.

| Keys | Before: wrong, mean time | After |
|---|---|---|
| 4 | 22 of 60, 106 ms | 0 of 60, 121 ms |
| 150,003 | 2 of 2, 3.4 s | 0 of 2, 5.3 s |

A small prefix costs one more read than before, and an update two more.
