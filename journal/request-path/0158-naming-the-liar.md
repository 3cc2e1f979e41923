# 158: Naming a lying member

## Problem

A replica gave 2,215 false answers, and `status`, metrics and logs showed nothing. A host's member counters hold the proof, but only for
the reads that it sends to all members. `status` and an idle agent send none, and a replica that repeats its first answer is right until the state changes.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Relays count the answers that they pass on | Unsound: a malicious host can open one session number under different identities at different members |
| Write a key, then read it | Changes data, needs a grant, and fills the audit log |
| Read a watch's start cursor, which changes with each block | Needs read access to a namespace, and an agent does not know its workloads' grants. It is audited |
| Read the epoch record | Open to all, but a stale answer is right for 15 minutes |
| **`HeadQuery`: the last block's sequence number and time** | Open to all, not audited, and different in every block |

## Design

- **Soundness.** The answer is a function of the state that is read and of the reader's revocation, and its last change is that state's
  sequence number. So the accepted answer holds for one state, and only a member that names that very state can be accused. The proof rule
  covers gets and this query. It stays off for queries with a point and for watches, which also consult the latest state. The other queries
  were not examined.
- **A probe has its own frame, outside the window.** An ordinary read completes at q answers, before the liar's may have arrived. Keeping it
  in the window until all have answered would let one paused member block a lane for a second.
- **Every member sends the result.** Half of the answers of `forge_reply` keep the true digest, and look correct unless the result is requested.
- **Two states per member**, because a repeated answer is right in one. Waiting at the replicas with `min_sequence` would align the members
  exactly, but the selector would take the wait for latency and silence. So the client polls.
- **The agent's metrics have their own listener, off by default.** The Vault listener is on loopback only, and its `/metrics` would need a
  token or be open to every workload. The labels hold only company names. The check runs without that listener too, for the log.

## Wrong guesses

- An idle cluster was taken to order ten blocks a second, and the check ended after 12 probes at 40 ms. It orders one, so the first test
  missed `stale_read`. The check now waits for a new block, with 250 ms between probes that find none.
- A `silent` member was expected to be counted as late at every probe. In two of three runs it was not, presumably because its refusal of
  the held frame arrived before the frame expired.

## Measurements

One run on a shared machine with 32 cores, confined to 16. The harness offered 4,000 op/s, a fifth of them writes, and ran `stale_read`,
`forge_reply` and `deny_writes` on three members in turn, for 18 s each. An idle agent was scraped by Prometheus with `deploy/alerts.yml`, at intervals of 5 s.

| | Result |
|---|---|
| `heptad status`, 174 runs | Named exactly the current liar from each mode's start to its end, and nobody between them. Median 0.17 s, maximum 0.44 s |
| `HeptadMemberLying` | Fired 13 s after `status` first named the member, in each mode |
| `heptad status` on an idle cluster, 15 runs | 0.07 to 1.1 s, median 0.59 s |

With `max` in place of `min` in `IsProvenFalse`, `TestCorrectMembersAreNotNamed` fails in its first phase.

## Limits

A replica can recognize a probe and answer it truthfully; then only the sampled gets of real clients expose it. A false answer under a
sequence number that no quorum answered for, or under another epoch digest, is rejected but names nobody.
