# Checking the manual and the upgrades for v0.4.0

**Problem.** Tests run the manual's code blocks, but not its prose, and they open earlier releases' fixtures, but do not run their binaries.
So a model tester followed the manual without the source, on commit e5177182. All companies ran on one machine, and a script stood in for `systemctl`.

**What passed.** The set-up of four companies, onboarding, a gateway, the replacement of a member, and a restore after the loss of two replicas and one issuer.
Each of 6d4d89d, 508d104 and c46f172 founded a cluster with 2,000 keys, a value of 1 MiB, deleted and destroyed versions, grants, a block and a revocation.
After the upgrade, reads and denials were the same. The earlier receipts, backup, audit export, enrollment token and `dev` directory were accepted, and the backup restored.
The upgrades and the way back passed again on commit 4dd9f73e.

| Where the manual or the product failed the tester | Change |
|---|---|
| The way back from an upgrade had no procedure. The restore's own fails, because an earlier binary cannot read the disks | A procedure, run with all three binaries. It keeps a revocation from after the upgrade |
| Against an earlier cluster, commands advised a longer timeout, and `status` advised starting the replicas | They now suggest an upgrade |
| `status` calls a member of an earlier release `unreachable`, without the reason | Documented. A gateway tells a host only which links it has, so the reason would need a new packet |
| `member list` does not print the cluster ID that a new company must compare | The step names `trust.toml` |
| A candidate's own `status` shows every member as unreachable | The step says to ask another member |
| The plan prints a higher sequence number than the export, and `export --sequence` refuses it | The step says which number to use |
| A gateway exits when it gets the restored cluster's trust file | The step says to start it again |
| `install-files` moves the data directory and overwrites the configuration | Documented |

The first version of the upgrade hint replaced the other hint. That would have hidden warnings of a partial write, so it now precedes them.

**Installation.** The archive, `go install ...@latest` from a local git URL, and the README's commands in a fresh clone work. `make test` passed without root on two cores,
from empty caches, in 32 minutes at a load average that reached 130.

**Length.** A wrong guess was that the guide and the operations pages repeat much. Removing their repetition and history, and moving the formats to the internals, saved only about 900 of 34,500 words,
and the missing steps added half of that again. Among the 60 most similar pairs of sentences on different pages, most were steps of separate procedures, or a rule beside its effect for users.
The changelog did repeat the upgrade guide, and now links to it.
