# A patch inherited an imported expiry

A model tester found it (connectors-1). After an import, a patched version expired at the time of the imported one.

**Cause.** Vault's `deletion_time` comes from `delete_version_after`, but the import stored it as an explicit expiry, which patch and rollback pass
on.

**Fix.** A put can state a time that counts as the default expiry (`WithDefaultExpiry`), and the import uses it. A repeated import converts a version
whose value and time equal Vault's and whose expiry is explicit, as the previous release left it.

**Cost.** A field in `Put`. A version that was patched before the upgrade keeps its inherited time.

**Test.** `ImportedExpiry` in `internal/endtoend/delivery`.
