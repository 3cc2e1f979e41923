# Streaming and aggregating reads

**Problem.** `audit --follow` printed only changes. A company has up to 33 open segments of 2 MiB at each replica, and a fetch returned one whole.

| Decision | Option | Result |
|---|---|---|
| Cursor | A time | Not built: a late frame or a clock step loses records silently |
| | Segment and offset per stream and replica | Chosen. The segment's time is included, because an empty disk repeats the numbers |
| Merging | An ID in each record | Not built: an aggregated record has none |
| | Fixed time buckets | Not built: by calculation, 50 ms between replicas split 5% of the reads at 1 s buckets |
| | Equal fields within 2 s, one record per member, held for one further step | Chosen. The (f+1)-th earliest frame sets a step's end, and each member has a budget of waiting time |
| Aggregation | Within one 250 ms pass of the encoder | Not built: no gain below 8 reads a second |
| | A table of all reads of 10 s | Not built: 300,000 entries, and a crash would lose who read what |
| | The first read at once; a 4 MiB table of hashes finds repetitions | Chosen. 100 equal reads take 2 records |
| Denied writes | The change log | Not built: it changes execution, and lets any identity grow replicated state |
| | The denied class of the read log | Chosen |

**Wrong guess.** Recording denied results at execution covers no ordinary put, because a client stops when its key check is rejected. That rejection is recorded as the denied put.

**Measured** on two cores of an AMD EPYC, shared with all seven replicas and the load, at a load average of 110 on 32 cores. 900,000 distinct reads by one company, in multi-gets of 100:

| Follower | Records per CPU second | Reads per CPU second | Lines per read | Missing |
|---|---|---|---|---|
| Beside the load, which reached 18,200 reads a second there | 419,000 | 59,800 | 1.000 | 0 |
| Afterwards | 508,000 | 72,500 | 1.000 | 0 |
| One run on 32 idle cores: beside 30,002 reads a second, 1.7 s behind | 626,000 | 89,400 | 1.000 | 0 |
| The same, afterwards, in 8.2 s | 688,000 | 98,300 | 1.000 | 0 |

**Cost.** `BenchmarkRecordRead`, 2 million reads that hardly repeat, three alternating runs: 2.9 to 3.4 CPU seconds before, 3.6 to 4.1 after. That is 0.3 µs a read, on the
encoder's goroutine. Such a load still takes 35 bytes a record, so aggregation helps only against readers that repeat themselves.

**Counts are estimates.** Of 20 equal reads by separate commands, each replica recorded 9 to 19, and the merged counts added up to 16, in three of three runs.

**Faults.** During 600 reads, the follower and one replica after another were killed with SIGKILL 11 times each, and one replica's audit directory was deleted. All 600 were
printed, in 706 valid lines, with one `gap` for that replica.

**Found by a model tester.** A restart evaluated `--since` again if nothing had been printed. A follower retried a replaced cluster for ever. SIGKILL left half a line. Each has a test now.
