# `restore apply` failed on a mount point

**Found by** a model tester (`operator-9`), with `audit_directory` on its own file system.

**Cause.** `apply` renamed the configured directory. The issuer's data directory had the same fault, and a symbolic link would have been replaced by a directory.

**Fix.** It moves their entries into a subdirectory.

**Cost.** The archives are now inside those directories.

**Test.** `TestApplyEmptiesConfiguredDirectoriesWithoutReplacingThem` compares inodes, because a mount needs privileges.
