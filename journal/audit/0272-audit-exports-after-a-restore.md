# A restore made audit exports look forged

**Found by** a model tester (`operator1-8`). `audit verify` rejected an anchored export, and its documented continuation skipped the restored cluster's first entries with exit status 0.

**Cause.** The restore deleted the anchors, and indexes started at 1 again.

**Fix.** The anchors stay, and each history continues from a new anchor above the floor of version numbers. Continuing from the source's head would still reuse the indexes of an export that is later than the backup, which is the usual case.
A continuation names the skipped range and exits with 1. An index beyond the head is an error. A file that ends in the lost history cannot be verified, and the error says so.
An `audit_directory` that `apply` did not see no longer holds entries with the new indexes either.

**Cost.** Indexes have 16 digits after a restore. A cluster that an earlier release restored has lost its anchors.

**Test.** `TestAuditExportsOutliveRestore`.
