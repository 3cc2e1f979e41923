# Deleting streams

**Problem.** Two request paths doubled every test and document, and the build tag selected between them in 41 files.

**What went.** Five packages, every tagged file and every branch on `UsesExchange`. `deadcode ./cmd/...` then showed what only the old path's own
tests had kept alive, which `deadcode -test` and the linter cannot see: the records and streams of `protocol/channel`, the tallies, rounds and selector of `protocol/quorum`,
and the hints of data keys, which every execution still collected. About 25,000 lines went, tests included.

**A bug that the fixture had hidden.** The tracker's tests ran with the round size of streams, 400 hosts. With the real 2,500, only 373 of 1,000 hosts with busy watches got the hint of a rare change
within three rounds, because the same number also decided which keys are exempt from pacing. They are now two constants.

**What stayed.** `wire.ClientMessage` and `ReplicaMessage` are never sent. About 40 test files script members in them through a translator.

**Size.** Non-test lines, comments included:

| Tree | Lines |
|---|---|
| Streams alone, before independent requests | 20,600 |
| Both paths | 39,600 |
| Independent requests alone | 27,500 |

The target of 15,000 is missed, and the new path is a third larger than the old. `core/host` has 4,900 lines, `responder` 3,800, `assembler` 3,200, `connpool` 2,300,
`watcher` and `watching` 2,300, the event loops 2,200, and `transport` with `stripe` 3,800. The estimate had assumed that a stateless request needs few rules.
Admission at the gateway (F3), the budget (F2), waiting (F5), refusal (F6) and the cache of results (Q4) each added their own.

## The first run under the race detector

| Failure | Cause | Change |
|---|---|---|
| `connpool`: "ThreadSanitizer: CHECK failed", and a segmentation fault, in 2 of 2 runs | Go 1.26 gives all timers of a `synctest` bubble one context of the detector, and two threads used it at once. 128 hosts make that likely | `racetest.RunInBubble` uses one processor |
| `client`: two deletions after 31,000 purges timed out | Alone, one takes 7 s. On starved cores, a list outlasted a batch's longest lifetime of 5 s. A scripted member, unlike a real one, then answers every expired repetition in order | Skipped under the detector |
| `replica`: nine clusters missed their deadlines | Four packages and another cluster shared four cores. The package passes alone | None |

My first guess for the second was that a batch's lifetime never grows. It does, in `expireBatch`.

## The longer delay in `TestO9ArrivingResponseEndsFurtherFetches`

The first fetch now waits twice as long. At the former 250 ms, the backup asks no second member, so the script's precondition fails.
At 500 ms it holds, and the script still fails with "O9 violated" if `isBlockInTransit` ignores earlier sources.

## The upgrade, by the changelog

Seven companies, each with a replica, an issuer and a gateway, ran on four busy cores. Three writers used an agent. The figure is the longest time without a saved write.

| Step | Four upgrades | Three returns to v0.5.0 |
|---|---|---|
| Two replicas | 1.5, 0.7, 0.2, 0.2 s | 0.6, 0.2, 0.2 s |
| Three replicas and all other processes | 4.5, 2.3, 1.6, 1.5 s | 1.9, 1.2, 1.2 s |
| The last two replicas | 1.4, 0.2, 0.2, 0.2 s | 0.7, 0.3, 0.3 s |

All 1,174 acknowledged writes were read back. `make test-upgrade` measured 1.8, 1.9 and 1.9 s for the middle step.

The first text restarted the agents with the replicas. That took 5 to 6 s, because an agent without a quorum waits 5 s for its open requests. The procedure now stops clients first.

**Open.** In that first run, no write was saved for at least 3.5 s after two replicas went back, although five new ones served. Two of those had returned 7 s earlier, so the host probably
lacked their channels (F4). Six repetitions showed 1.6 s at most, and the machine's load average was near 100.
