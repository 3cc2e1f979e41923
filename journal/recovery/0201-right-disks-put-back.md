# Putting the right disks back halted the cluster

**Found** by a model tester (`storage-1`). Three replicas started on empty directories, and got their disks back within a minute. The cluster then ordered the
INSTALL-KEYS of the previous processes, so all three intact disks entered recovery.

**Cause.** A recovering replica sent the command without a quorum, and the peers kept it after its process had ended.

**Options.**

| Option | Verdict |
|---|---|
| A replica refuses to prepare keys for itself that it lacks | Rejected. It would have to predict execution. With a retired key, a liar could craft commands that fail there but make it refuse, and so depose every primary |
| Peers drop the command when the member's binding ends | Kept. It misses a command that is already in a proposed block |
| Send the command only while q others state that they can vote | Kept. At most n-q such commands then exist at a time |

Either kept change alone passes the reported case, which a first version of the test showed by passing without the second. Each now has its own assertion.

**What remains.** A replica that finishes its recovery in the wrong directory has a valid disk there, and its volume is an old one. The runbook says so.

**Cost.** After a reconnect the command is sent again with the next block, up to a second later.

**Tests.** `TestC5RightDisksResumeAfterStartsOnEmptyDirectories`, `TestC5InstallKeysEndsWithItsProcess`, and the simulator's fault `wrong_directories`.
