# A removal took effect after reads had shown that it had not (`member-2`)

Found by a model tester, with three full disks during the deciding approval.

**Symptom.** Two minutes after `member remove` had timed out, the company still read a secret. The removal executed once the disks had space.

**Cause.** W7 gave every membership command the cluster's own records as its target. A candidate's INSTALL-KEYS had no target, and neither had the access that `ConfirmTrust` changes.

**Fix.** `writeTarget.changesAnswer` covers the reads of a company that is removed, replaced or gets a new root, and every list of grants. `ConfirmTrust` covers every read.

**Rejected.** Refusing every read behind an overdue approval. An operator who removes a failed company during an outage of writes would stop the reads of all workloads.

**Test.** `TestW7CoversAllThatACommandChanges`.

**Cost.** During such an outage, any pending approval of a removal stops that company's reads, even one that would not decide.
