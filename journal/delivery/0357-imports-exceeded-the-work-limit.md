# Imports exceeded the work limit on keys with large metadata

A model tester found it (clients1-5). `kv import` failed at every run, and `import-vault` stopped at version 507 of 1,000, left that current, and
counted all.

**Cause.** Each operation rewrites its key's metadata, and batches were sized only by bytes and operations.

**Fix.** `kv import` halves a batch after `ErrTooMuchWork`, and so do `delete` and `purge --recursive`, which had the same mistake. `import-vault`
clears the custom metadata for the puts and sets it again in the same transaction; halving could part a placeholder from its destroy. It counts
versions once they are saved.

**Cost.** One rejected transaction per halving.

**Test.** `ImportOverLargeMetadata` and `VaultImportAtLimits` in `internal/endtoend/delivery`.
