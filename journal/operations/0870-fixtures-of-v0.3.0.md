# Fixtures of v0.3.0

**Problem.** Revision 3 changes execution in many places. An ungated change alters the replay of stored blocks, and no fixture had blocks of revision 2.

**Files.** The released binary of c46f172 ran five companies, which were killed with SIGKILL at sequence 69. `released-3` has one company's directory, a backup of sequence 31
and a receipt. Its WAL ends with no locked block, unlike the earlier two. `released-3-restore` restores that backup with four approvals, which list revocations, a removed grant, a block and a suspension.

**Logs.** A hand-written log covers only what its author expects to change. So a copy of c46f172 recorded every block that its own `internal/state` tests executed, plus one directed log with
random transactions. It replayed each log from genesis, and stored the results, the checkpoint digests, and 6 bytes of a hash of all records and audit entries after each block.
Of the 295 logs below 3 MiB, which took about 50 MB as JSON, 210 with 4,165 blocks are kept: the directed one, and those below 250 kB, at most 12 per test. As gob with zstd they take 470 kB and replay in under 2 s.
So the largest transactions have no recorded log.

**What failed.** One log did not replay, because its test edits the genesis record in memory; it is left out. The audit logs seemed empty: the test passed no cluster ID, and v0.3.0 marks its logs with one.

**Check.** With five features of revision 3 moved to revision 2 (data keys, staleness, removed owners, revocations, change index; not all were built yet), 25 logs fail.
