# A test counted one allocation of the runtime

**Found by** CI, once: `TestFullBuffersDropReadsWithoutAllocation` expected 0 allocations and counted 1. It did not repeat in 100 runs with `GOMAXPROCS=32` on six busy cores, so what allocated is unknown.

**Cause.** `testing.AllocsPerRun` counts the whole process. It rounds the mean down, which hides stray allocations only if there are many runs, and the test made one.

**Fix.** The test makes 1,023 runs of 128 reads and 999 runs of one dropped read. The mean would hide a buffer that grows, so it also checks each buffer's capacity.
It fails with each of four mutations: an allocation per dropped read, one per read in a half-full buffer, and either buffer without preallocation.

**The same mistake elsewhere.** No other test calls `AllocsPerRun` or counts goroutines. Those that call `ReadMemStats` (client, agent, clientcore, node, state, transport, wire) bound bytes,
with limits of about 1 MiB or more, and none runs beside a parallel test. They are unchanged, and none failed in the runs of [662](0662-search-for-flaky-tests.md).
