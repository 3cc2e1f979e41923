# A replica with a large fleet

## Problem

Profiles of a replica with 10,000 hosts, 200,000 sessions, 1,000,000 watches and 20,000 namespaces (1200) showed costs that no smaller run has. The profile of `rivenmoor` is flat by comparison:
17% system calls, 12% signatures, 10% evaluation, and cache misses spread over the rest.

## Changes

| Cost | Cause | Change | Gain by itself |
|---|---|---|---|
| Half of a read's evaluation decoded its namespace | Every data key install replaced the access cache, and the identities overfilled its 64 MiB | A scope's entry is checked against the last block that wrote a scope with its hash. Identities have their own bound | `BenchmarkFleetAuthorization`, three alternating runs on a busy machine: 7.7, 6.7, 6.5 to 3.9, 3.5, 4.2 µs, and 19 to 4 allocations, one of them by reusing the result |
| 9 CPU seconds after each revocation | A revoked ID, and each key rotation, reported all namespaces, so every subscription was authorized again | A block reports the ID. Rotations and installs report nothing | No authorization of another reader, by a test's count. Each namespace is still decoded once more |
| A collection of 6 CPU seconds every few seconds | The headroom was at most 1 GiB | It grows with the scanned heap, to a fifth of the memory | Not measured by itself |
| 3% for chains in writes | 131,072 cached chains for 200,000 sessions | 262,144, and an identity's parts share one allocation | Not measured by itself |
| Waits for the scheduler's mutex | Allocations under it, which assist the collector; one acquisition per held frame; a job only to hold an update | Intrusive lists; batches of 32; updates are held directly | One allocation per job instead of up to six, and none under the mutex |
| The largest company bore all queueing | It exceeded its budget of a third, and a waiting watch check blocked its host's reads | Half, from six workers on. A check counts as four frames | Not measured by itself |
| 3 of 23 starts took 3 GiB and 2.7 s | `make` clears the whole huge page range if its first page was used before | An allocation that is not cleared | 0 of 20 |

## Rejected

- **A verdict stored in the identity.** It saves two cache misses per read, but identities are copied and changed, and a copy would carry the verdict.
- **A filter of all revoked keys per company.** Each revocation would scan a table whose size the company chooses.
- **Pings that do not block.** Only a blocked connection gets pongs while every worker is busy.

## Memory per host (T17)

An idle host has 5.5 kB, and had 5.7 before a slice replaced two maps of sessions (4,096 hosts, one run each). By a heap profile of the earlier build, in bytes: AES-GCM state 770, identity 530, the maps 480, connection 480,
unacknowledged replies 570, account 440, job flows 330, stream 330, channel and route 310, entries of bounded caches 390, frame records 160.
4 KiB would need idle channels to drop their AES state and flows. That saves 11 MB at 10,000 hosts and nothing for a host with watches, and was not built. A host with 7 reads a second has 11 kB of frame records, which hold no pointers.
