# Vault's escapes made a value too large

A model tester found it (clients1-4). `import-vault` skipped 280 KB of XML as over 1 MiB.

**Cause.** Vault encodes `<`, `>` and `&` in six bytes each, and the import stored its bytes.

**Fix.** An object that exceeds the limit is encoded minimally first, with its numbers unchanged. Smaller ones keep Vault's bytes, which are the same
JSON, so that they still equal an earlier import's.

**Cost.** None.

**Test.** `VaultImportAtLimits` in `internal/endtoend/delivery`.
