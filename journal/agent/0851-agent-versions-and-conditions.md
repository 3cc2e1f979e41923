# The agent's version numbers and conditions

**promise-2.** Entry 351 raised a new key's base version to the restore's floor, so the agent counted from 1 again.
Under `UniqueVersions`, a restored cluster gives such a key the base version 0. Merely not raising the base, as the
tester suggested, would still restart at 1 after a purge, or for a key that shares a purge bucket.

An import keeps Vault's numbers (connectors-12), so a later write to that key can still reuse a lost number. A gap after
the imported versions would have to exceed every lost number and stay below the next restore's floor. That was not
built, and it is a known issue. Without a restore, numbers restart at 1 after a purge, as in Vault.

**promise-1.** Reading every handler found three more races. Each failed on the old code within 20 trials.

| Request | Condition |
|---|---|
| Delete, undelete or destroy that names a future version | The current version |
| `cas` | It must be current at the read, so its native number cannot belong to a later incarnation |
| Patch | The key's last change. `cas_required` is read again after the value |
| Metadata patch of a key without a version | The key's last change |

No execution change was needed. A change condition on every request would be simpler, but a destroy of an old version
of a busy key would then conflict with every write. `Session.Rollback` and `kv import-vault` already had their conditions.
