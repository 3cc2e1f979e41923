# `sync` left an empty directory, and kept an overlong name

A model tester found it (connectors-17). An empty `tls` blocked the key `tls`, and a purged name of 256 bytes failed at every run.

**Cause.** The removal of parents stopped at the first missing one, and `ENAMETOOLONG` counted as a failure.

**Fix.** Both count as an absent path. A model tester also suspected that `a` takes the path of `a/b` once their directory is removed, and it did. A
name is now refused while an owned file needs it as a directory, and a recreated output directory claims its earlier names first.

**Cost.** A directory that an earlier release has left must be removed once.

**Test.** `TestRemovalPassesOverMissingParents`, `TestOverlongNameIsForgotten` and `TestRestoredFileKeepsItsPathAgainstAConflictingKey`.
