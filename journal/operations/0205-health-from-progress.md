# Health checks passed for replicas with hung disks

**Found** by a model tester (`operator-4`). Two replicas whose syncs hung stayed ready for minutes, `safe-to-stop --spare 1` passed, and the stop halted the cluster.
`status` also exited with 0 in a split of 3 to 4.

**Cause.** The checks listed causes: a full disk, and a lag of 256 blocks, which an idle cluster needs four minutes for.

**Fix.** A replica is *stalled* if it has executed no block for 5 s. Every block needs a sync and a quorum, and an idle cluster commits one per second.
`/readyz`, `status` and `safe-to-stop` all use it. A replica whose checkpoints are stuck still executes for a while but does not vote, so those blocks do not count.

**Second find.** A model tester then revoked a replica's enrollment certificate (`fixes1-4`). Its peers ignored it, but it still followed their votes and looked healthy.
A block now counts only while q-1 peers echo the replica's status, which also covers a link that fails in one direction.

**Cost.** A fault shows after 5 s. A cluster whose commits take longer than that is reported as not ready.

**Tests.** `TestReplicaThatCannotVoteIsStalled`, `TestCheckSafeToStop`.
