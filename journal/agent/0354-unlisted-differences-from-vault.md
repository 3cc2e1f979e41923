# Unlisted differences from Vault

A model tester found it (connectors-16). A list ignored `exclude_deleted`, and an undelete of a live version did not apply `delete_version_after`.

**Cause.** The agent always listed deleted keys, and execution skipped a live version without an expiry.

**Fix.** The list follows the parameter, and under rules revision 2 the undelete applies the setting.

Vault 2.0.1 showed three further differences, which are now listed. With `exclude_deleted` it keeps destroyed and metadata-only keys and empty
prefixes; the replicas' list cannot tell those from deleted keys. It removes `null` from objects inside a patched array, against RFC 7396. Its 404 for
a patch of a missing key has no body.

**Cost.** None.

**Test.** `TestAgent/Healthy/ExcludeDeleted`, and for the undelete
`TestStatedDefaultExpiryIsRestartedAndPurgesNothing`.
