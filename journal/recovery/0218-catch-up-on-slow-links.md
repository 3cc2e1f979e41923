# A catch-up of 40 MiB took minutes on a slow link

**Found** by a model tester (`storage-4`): 90 to 152 s and up to 900 MiB at 50 Mbit/s.

**Cause.** Besides [217](0217-block-fetches-on-slow-links.md), requests for the log and for chunks timed out after 0.2 to 1.6 s, and late responses were discarded.

**Fix.** They wait while bytes arrive, and a late response is accepted if it is still needed. A liar could now hold each of its turns for 10 s, so a source that needed extra time is avoided for eight times as long.
On a slow link of the replica's own, all sources are, and they take turns.

**Wrong guess.** It still received 155 MiB in 26 s, of which large messages were only 53. The rest were votes: each peer resent up to 256 every 40 ms, because the replica made no
progress. Its status now names the range that it is fetching. The script then took 11 s and 58 MiB.

A first version accepted a response that starts before the requested block, which `TestLogResponseWithCommittedPrefixIsRejected` caught. The replica now remembers its last requests.

**Result.** `go test ./internal/endtoend -run '^$' -bench LimitedLinks -benchtime 1x`, one run on four busy cores, with a round trip of 50 ms and no view change:

| Mbit/s | Put of 1 MiB | Get of 1 MiB | Catch-up of 40 MiB | Backup of 40 MiB |
|---|---|---|---|---|
| 100 | 1.4 s | 0.2 s | 7.5 s, 43 MiB | 4.2 s |
| 50 | 2.5 s | 0.3 s | 10.7 s, 43 MiB | 8.0 s |
| 10 | 11.1 s | 1.9 s | 84 s, 105 MiB | 34 s |

Each is within three times what its bytes need, plus 5 s. The log and a snapshot can still be fetched at the same time, which is the likely excess at 10 Mbit/s.

**Test.** `TestO9CatchUpOnSlowLinkFetchesLittleTwice`.
