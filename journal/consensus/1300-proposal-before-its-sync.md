# A write took effect after a read showed that it had not (`quorum-2`)

Found by a model tester, on real processes with two Byzantine members.

**Symptom.** The primary was killed while its WAL write hung. Two backups had locked its proposal and stopped. 125 s later a get returned the old value, and the put committed once those two returned.

**Cause.** A primary sent up to four proposals before their sync. Its reservation of sequence numbers kept it from contradicting them (O2), but W7 needs more: each correct preparer must remember the block. The primary was the only correct member in both quorums.

**Fix.** `proposeBlock` sends after the sync, like every other vote. The reservation stays, because a WAL may come from v0.4.0. The simulator's vote checker lost its exception for primaries.

**Rejected.** Sending the proposal early and a PREPARE after the sync: both carry the same signature, so Byzantine members could build a lock from the early one and offer it in a view change. Refusing reads after a restart: it blocks unrelated keys.

**Test.** `TestW7BackupsPrepareNoBlockThatThePrimaryCanLose`. `TestPrimaryThatLostItsProposalDoesNotContradictIt` now builds the disk that v0.4.0 leaves, or it could not fail.

**Cost.** One more sync in each write's latency. Four simulator tests failed:

- `TestO7SpilledLogIsReleased`: a real regression. With all disks full, backups got no proposal, wrote nothing, and freed their spilled log after 5.3 s instead of 3. `probeWAL` now syncs one record when the primary reports a stall.
- `TestLiarsCauseFewViewChangesAtAnyWriteRate` with disks of 1.5 s. My first guess was that slow primaries are now replaced. The trace showed one sync of 13.7 s at a backup, beyond the longest timeout, after which every view fails in turn.
  Over seeds 0 to 39, v0.4.0 exceeds the limit in 11 and this build in 12: the test had passed by its seed. That case is now the expected failure `TestVerySlowDisksOfBackupsCauseFewViewChanges`, with the same limit. No fix was tried.
- `TestBacklogBeyondTheQueueIsSentOnce` stopped failing at seed 0, but the bug shows in 6 of 8 seeds. It now tries up to eight.
- `FuzzRunningCluster` injected a recorded proposal before any client had signed its request. That proposal is now injected without requests, and whole in the next step.

Two mutants then failed their check. With its 50 ms disk, the primary of the adapted test crashed 50 ms later and the mutant survived, so the test now uses the default disk.
`any_approver_clears_withdrawal` was first caught by a cleared revocation instead of a cleared removal of a grant; its detector now accepts either.

A model that read the diff ran the slow-disk case on seeds 0 to 19: 4 fail at v0.4.0 and 6 here, and the worst count of view changes rose from 8 to 14. So the sync may worsen that bug. A passing test now bounds the failing seeds.
