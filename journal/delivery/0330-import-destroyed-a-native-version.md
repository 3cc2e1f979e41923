# A repeated Vault import destroyed a version that it had not written

A model tester found it (connectors-2). Version 2 was written to Heptad, another version 2 was destroyed in Vault, and the next import destroyed
Heptad's, with exit status 0.

**Cause.** One matching version made the import take every version that it could not compare for a copy of Vault's.

**Fix.** Each imported version records an `import_id`: a digest of the Vault key's creation time, plus Vault's version number. An ordinary delete or
undelete clears it. The import changes only versions that have the expected ID, and otherwise skips the key.

The same inference was wrong for a version that someone undeleted in Heptad, for a key that Vault created anew, and for a native version that Vault
has pruned; the test has all of them. A flag alone would not cover the second. Adopting versions with equal bytes was rejected, since a program that
writes to both stores would lose its value when Vault is emptied.

**Cost.** A field in the version record, under rules revision 2. Versions of an earlier release's import have no ID, so a later deletion in Vault
makes the import skip their key.

**Test.** `ReimportKeepsOtherVersions` in `internal/endtoend/delivery`.
