# `restore apply` deleted an operator's credential

**Found by** a model tester (`restore-8`). `keys/restore-admin.pem` disappeared.

**Cause.** An approval's files were selected by their prefix alone.

**Fix.** The whole name must match.

**Test.** `TestRemovalOfRestoreFilesKeepsOperatorCredential` fails without the fix.
