# Summaries in the index

**Problem.** A list read the record of every name. And each of q members read a value from its file, although all but one send only its digest.

**Design.** A file reference in the index may end with a summary that the state machine derives from the record. The store adds it whenever it writes a value: in a checkpoint,
a relocation or a snapshot. It is optional and outside the state digest, so old data needs no migration and replicas need not agree on it. A version byte guards against a changed result.

`BenchmarkMachine` with 300,000 keys (100,000 for the list), values in the page cache, three alternating runs, in µs:

| | Before | After |
|---|---|---|
| Digest of a get, uniform keys | 3.8, 4.3, 4.5 | 2.6, 2.3, 2.8 |
| The same, Zipf keys | 2.1, 2.3, 2.5 | 1.5, 1.8, 1.9 |
| List of 500 names | 539, 525, 547 | 146, 195, 225 |
| Checkpoint, per put | 7.3, 7.9, 8.5 | 8.2, 8.5, 8.5 |
| Execution, per put | 7.1, 8.5, 9.9 | 8.0, 8.9, 9.2 |

**Cost.** By its format, a summary takes about 40 bytes of heap per key. A put writes 744 bytes instead of 716.

**Not built.** A read that misses the page cache still blocks its worker. Nothing was measured with a cold cache.
