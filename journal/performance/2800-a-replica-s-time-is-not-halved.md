# A replica's CPU time is not halved

## Problem

At full size a replica used 4.0 cores for 100,000 to 150,000 reads and 3,000 writes a second ([2406](2406-faults-at-full-size.md)). The aim was 2.0.
**A row now takes 9.9 µs instead of 12.7 on a busy machine. Rows were 40% of the profile, so I estimate 3.6 to 3.8 cores, which misses the aim.** No full-size run has measured that.

## What the profiles of that run show

These are the six backups together, for 10 s of `steady`, in percent of 4.08 cores:

| Part | % | Of that |
|---|---|---|
| First rows | 26 | Authorization 4.0, `preadv2` 3.6, the key index 2.1, hashes and tags 2.4 |
| Updates, and reads that were held | 8.4 | Finding the session 1.3 |
| Prefetching | 2.1 | All of it for channels: **none for the state** |
| Sending; receiving | 6.9; 6.2 | Parity 2.0, `TCP_INFO` 0.9 |
| Admitting writes | 9.5 | Signatures 6.0 |
| Execution, checkpoints, consensus, peers and the WAL | 13 | |
| Proofs of sessions and controls; handshakes | 3.7; 1.8 | |
| Reads that missed the page cache | 3.1 | Growing the stacks of their goroutines 0.6 |
| Audit | 2.9 | |
| Page faults of a heap that had just grown; collection; scheduler | 2.4; 2.2; 1.8 | |
| Embedded gateway | 2.1 | |

No part is large. A replica checked 6,800 writes a second in 5,100 requests, and refused 2,100 of those requests. So the overload itself is part of the figure.

## Two defects

1. **No replica of a harness run had ever prefetched the state.** `PrefetchReads` was an optional method. The harness wraps the node in a type that embeds an interface, which hid it. `heptad` and the benchmarks had it, so they disagreed with every run of the harness.
   The method is now part of `evaluation.Node`, so a wrapper cannot lose it.
2. **The erasure pass dropped the summaries of the values that it moved,** because its commits have no summarizer. A replica so lost stored digests as it ran, and read those records from files again. A moved value now keeps its summary.
   I found this by reading the code, and have not measured what share a long run loses.

## Method

The benchmark is that of [2621](2621-a-row-at-full-size.md) with 5,000,000 keys, but I corrected it twice. It now has 50 blocks a second with three distinct prepared ones, which gives 0.35 updates per row instead of 0.06. And it had run most updates after the measured turn.

The machine had a load average of 50 to 260. Builds that ran at once on different cores differed by 6% for that reason alone. So four builds ran at once, and moved to the next core every 200 ms. Each measured 400,000 rows three or four times.
Differences below 4% between processes are still noise.

## Each change

Each row compares builds of one run, in µs per row.

| Change | Before | After | Gain |
|---|---|---|---|
| The state is prefetched (for the harness only) | 11.4, 12.0, 11.9; 12.4, 12.6, 12.1, 12.0 | 10.2, 10.5, 10.3; 10.7, 11.1, 10.8, 10.7 | 12% |
| A value above 2 KiB has a stored digest | 10.2, 10.5, 10.3; 10.7, 11.1, 10.8, 10.7 | 9.7, 10.5, 10.6; 10.9, 11.6, 11.3, 11.2 | None measured. Its functions fell from 7% to 4% of a row's profile |
| A prefetch instruction replaces loads and their queue (removed again) | 9.7, 10.5, 10.6; 10.9, 11.6, 11.3, 11.2 | 9.9, 9.9, 10.1; 11.0, 11.2, 11.0, 10.8 | 2 to 3%, within the noise |
| Updates are prefetched; a row reads neither bindings nor its account | 11.0, 11.9, 10.9, 11.6 | 9.9, 10.4, 9.6, 9.9 | 12%; 8% in an earlier run together with the next row |
| A claim takes two blocks of SHA-256; short parts are joined; pending writes are found by hash | 9.9, 10.4, 9.6, 9.9 | 9.8, 10.9, 10.2, 10.4 | None measured. Alone, a claim's digest fell from 310 to 230 ns at best, and a request's from 300 to 220 |

The last two rows were measured with the prefetch instruction. **That was a mistake of mine:** it needs assembly, and the system is written in Go alone ([195](../reviews/0195-review-of-execution-and-storage.md)). I removed it, and measured again in three runs of three, with the state on a tmpfs:

| Build | Mean, µs per row | Range |
|---|---|---|
| Before, as in the harness | 12.7 | 12.0 to 13.1 |
| With the first two changes | 10.8 | 10.2 to 11.2 |
| All, with the instruction | 10.2 | 9.6 to 10.8 |
| **All, with loads, which is kept** | **9.9** | 9.3 to 10.4 |

The stored digest stays because the benchmark understates it: its page cache has every value, while at full size such values took 1.9% of the profile in reads, and part of the misses.
The first attempt put the digest into the key's summary. A test showed that such a key's record is so short that the index holds it inline, without a summary. So the blob's summary has it, with the record's last change, which the reader compares.

## Not built, or dropped

| Candidate | Why |
|---|---|
| An authorization per session and scope | In a model of 6,000,000 of the benchmark's reads, four entries per session hit 31%, and an unbounded cache 43% with 3,400,000 entries. The hits are the busy namespaces, whose data is in the processor's cache already. That bounds the gain near 2% of a row |
| A digest in the index | It existed, except for large values |
| Audit records in batches; proofs of sessions in batches | Both existed. A login has one proof, and two thirds of its time is the X.509 chain |
| Profile-guided optimization, with that run's profiles | 10.0, 10.4, 10.3 against 9.8, 10.0, 10.3 without. Its first build took 4.5 CPU minutes |
| Turns of 40 rows instead of 20 | 9.3, 8.8, 9.0 against 9.8, 10.0, 10.3. But the benchmark clears the cache once per turn, and a tick of 2 ms gained nothing clear in a cluster (2621). It would add 0.5 ms to each request |
| Links that move between loops | By calculation the busiest loop has about a quarter of the rows, with some sixteen busy links on six loops. No profile shows single loops |
| Fewer allocations and pointers | A get already allocates nothing. Allocation and collection together were 6% |
| Batches of write signatures that wait | A batch of eight needs 7 ms for the largest company, and would save about 1% |

## What stands in the way

A verification takes 25 µs on an idle processor. In that run, signatures took 0.24 cores for 5,100 requests a second, or 48 µs each, although some were cached and frames have several. One build's digest of a claim took 310 to 540 ns here, depending on the machine's load.
So those cores probably ran at about half of the speed that the limit of 0.75 cores assumes. The rest is spread over parts of 1 to 4% each. Halving it needs less work, not cheaper work: fewer updates, fewer repeated writes, and fewer and larger segments.
