# A gateway shares results

## Problem

A gateway asked a source for the result of every read. In [2411](../performance/2411-faults-at-a-load-that-is-carried.md), all machines sent 900 MB more in a second in which the key that every host watches changed, and 29% of the largest company's reads were late.

## Design

The rule is Q4 in [request-path.md](../../docs/internals/request-path.md). A statement's fingerprint covers its request, so the gateway cannot look a result up by it. It looks up by query, and computes the fingerprint that the cached result would have in this request.

| Option | Outcome |
|---|---|
| Name no source, and fetch from whichever member first states something else | Rejected on paper. A far member's statement would start a far fetch, and a faulty near member would escape the penalty for sources |
| Name the nearest member as the source, but defer its results | Chosen. A fault of it costs what it did before, plus one round trip to it. If the nearest is far, it is not deferred |
| Let requests wait for any open fetch | Rejected on paper. A host can have a first round held, by naming a future block. A later round is as of a block that the member has executed |
| Defer the source of every watch's read | Rejected on paper. A value with one watcher per gateway would always cost an eighth row. So the first such read names a source, and makes the others defer theirs |
| Cache results of every size | Not tried. By the weights of `consortium`, values below 1 KiB are 55% of the reads and 9% of the bytes |

I first assumed that a result has one last change. It is the later of the key's change and the reader's grant, so an entry has up to four. Readers with more distinct ones share less.

## Gain

`go test ./internal/testing/simulator -run TestQ4 -v` has 350 hosts on seven gateways in four sites. "Before" is the same build with `sharesResults` forced to false. The simulator is deterministic, so each ran once.

| Load | | Bytes of results from members | Rows | p50 / p99, ms |
|---|---|---|---|---|
| Every host watches a key that gets 16 KiB; the latency is from the put's start | Before | 5,969,089 | 2,948 | 198.4 / 274.8 |
| | After | 185,757 | 2,949 | 198.1 / 275.0 |
| 3,000 gets and 150 puts in 3 s, Zipf 1.01 over 64 keys per company, of 64 bytes to 4 KiB | Before | 3,371,837 | 38,023 | 43.6 / 64.0 |
| | After | 978,078 | 38,142 | 43.6 / 64.0 |

These links have no rate limit, so fewer bytes gain no time here. With 64 keys, nearly every large value is cached: a real key space will gain less. No run at full size has been made, and each loop of a real gateway has its own cache.

`BenchmarkRead` with a get that misses the cache took 5.7 to 5.9 µs of CPU time before, and 5.5 to 6.3 µs after, in three alternating runs on a busy machine. Neither allocates. A result that enters the cache is copied once more.

One run of `consortium-smoke` on real processes, with values of 1 and 16 KiB and its faults, had no violation in 3,930 operations. It did not measure the gain.

## What remains

- My first broadcast saved only three quarters, because it began while first reads of watches were still queued. Those are bulk work, and share nothing. Neither do `GetMany`, and requests with any other read beside their gets.
- A request with one uncached get has its source send all its results.
- Behind a denied reader's fetch, a request loses two near round trips, not one. Across sites the quorum's time hides them. In one site it does not.
- A later round adds a record to its member's read log, with the first round's ID, by which `audit reads` merges them. That was 0.3% more rows above.
