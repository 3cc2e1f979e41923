# Making the late statement of a paused rotator harmless

## Problem

A rotator saves a pending password for user A, and is paused just before `ALTER ROLE`. Its lock expires. Others finish that rotation, rotate B, and rotate A again.
The first rotator resumes and overwrites A's published password. No check in the rotator prevents that, because the pause can follow the check, and the statement can also wait in the network.

## Options

| Option | Result |
|---|---|
| Check the lock or a deadline just before the statement | Shrinks the window and leaves it open |
| A generation number in a table of the database | Needs a schema and more privileges. MySQL's `ALTER USER` commits by itself, so the check would not be atomic |
| Compare-and-swap on the stored hash | PostgreSQL shows hashes only to a superuser, which hosted servers do not offer |
| The successor kills earlier sessions | Misses a session behind a pooler, and needs a privilege in Redis |
| Open a fence in the database, then confirm the lock in the store, then change the password in the same session | Chosen. The others were rejected on paper |

If the confirmation succeeds, each successor's fence is opened later. So an engine only has to guarantee that a change never follows that of a later fence:

- PostgreSQL runs `ALTER ROLE` in an open transaction, which locks the role's row. The late statement is `COMMIT`. `idle_in_transaction_session_timeout` ends a paused holder.
- MySQL and MariaDB hold `GET_LOCK` on the connection that runs the statement. `wait_timeout` ends a paused holder.
- Redis watches a key that each change sets and deletes inside its `MULTI`. The commands are not pipelined, since they would run unfenced after a refused `MULTI`. The client may dial only once, since a second connection would lack the `WATCH`.
- A program gets the version of the lock's record as a fencing token. The rotator cannot enforce its use.

Each part was removed once, with the test that stops a rotator after each step and resumes it three rotations later:

| Removed | Failing cases, on each of PostgreSQL, MariaDB and Redis |
|---|---|
| The fence | Only the stop after `confirm` |
| The confirmation | Only the stop after `lock` |

The model test of `credrotation` fails if the two steps are swapped.
With rotators, two replicas and connections failing at random on those servers and MySQL, none of 24,104 logins failed in 1,500 rotations, of which 753 continued an interrupted attempt.

## Smaller decisions

- Ending the previous password is two rotations, or three if one is pending. The record holds the required generation, so the request survives a crash and needs no step of its own.
- The record lives beside the administrator's URL. Beside the published key, `sync` would deliver pending passwords, and `exec` would restart at each lock.
- The period counts from the store's time of the publication. A time from the rotator would be stale after a pause, and shorten the previous password's validity.
- A failed attempt releases its lock. Otherwise a rotator that has lost the database would keep the lock from one that has not.

## Rate

While 10,000 credentials rotated on three cores, PostgreSQL used 53% of the CPU time, the seven replicas 31%, the rotator 13% and the issuers 3%.
That meets the aim of half the server's own rate ([figures](../../docs/performance.md#rotation)), so several credentials' writes were not merged into one transaction, in which one conflict would fail all.
