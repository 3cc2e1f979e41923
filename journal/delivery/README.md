# Journal: Delivery and import

`exec`, `sync`, import and export. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0031-delivery-and-import](0031-delivery-and-import.md) | Parsing `.env` files, delivery and import |
| [0130-ambiguous-imports](0130-ambiguous-imports.md) | Ambiguous imports |
| [0131-process-groups](0131-process-groups.md) | Process groups and names in `exec` |
| [0132-long-running-commands](0132-long-running-commands.md) | Keeping long-running commands current |
| [0330-import-destroyed-a-native-version](0330-import-destroyed-a-native-version.md) | A repeated Vault import destroyed a version that it had not written |
| [0332-import-kept-an-outdated-expiry](0332-import-kept-an-outdated-expiry.md) | A repeated Vault import kept an outdated expiry |
| [0334-field-of-a-json-file](0334-field-of-a-json-file.md) | `kv get --field` read the Vault wrapper |
| [0335-control-escapes-in-env-files](0335-control-escapes-in-env-files.md) | `kv import` stored control characters for paths and passwords |
| [0336-sync-trusted-modification-times](0336-sync-trusted-modification-times.md) | `sync` trusted sizes and modification times |
| [0337-nested-restart-left-its-command](0337-nested-restart-left-its-command.md) | A nested `exec --restart` left its command running |
| [0338-one-unreadable-value-stopped-sync](0338-one-unreadable-value-stopped-sync.md) | One unreadable value stopped `sync` |
| [0342-interpreted-variable-names](0342-interpreted-variable-names.md) | `exec` cannot know every interpreted name |
| [0348-restart-into-an-oversized-environment](0348-restart-into-an-oversized-environment.md) | `exec --restart` stopped its command for an environment that cannot start |
| [0350-sync-denied-after-an-outage](0350-sync-denied-after-an-outage.md) | With `jwt_file`, `sync` exited as denied after an outage |
| [0351-import-after-a-restore](0351-import-after-a-restore.md) | After a restore, a Vault import changed version numbers |
| [0353-exec-discarded-a-signal](0353-exec-discarded-a-signal.md) | `exec` discarded a signal |
| [0355-sync-left-directories-and-names](0355-sync-left-directories-and-names.md) | `sync` left an empty directory, and kept an overlong name |
| [0356-restart-without-any-secret](0356-restart-without-any-secret.md) | `exec --restart` restarted without any secret |
| [0357-imports-exceeded-the-work-limit](0357-imports-exceeded-the-work-limit.md) | Imports exceeded the work limit on keys with large metadata |
| [0358-vault-escapes-exceeded-the-size-limit](0358-vault-escapes-exceeded-the-size-limit.md) | Vault's escapes made a value too large |
| [0363-signals-were-not-forwarded](0363-signals-were-not-forwarded.md) | `exec --restart` forwarded only seven signals |
| [0364-octal-flags-and-past-expiries](0364-octal-flags-and-past-expiries.md) | Flags read 010 as octal, and a transaction took a past expiry |
| [0365-field-value-has-two-readings](0365-field-value-has-two-readings.md) | `--field value` of a JSON file has two readings |
| [0366-import-overwrote-settings](0366-import-overwrote-settings.md) | A repeated Vault import overwrote settings, and pruned a native version |
| [0451-sync-started-without-a-quorum](0451-sync-started-without-a-quorum.md) | With `jwt_file`, a `sync` that started without a quorum exited |
| [0473-sync-once-with-an-unreadable-key](0473-sync-once-with-an-unreadable-key.md) | `sync --once` kept a purged file while another key was unreadable |
| [0474-import-status-after-a-canceled-batch](0474-import-status-after-a-canceled-batch.md) | A failed import exited as if nothing was saved |
| [0484-export-under-a-low-request-quota](0484-export-under-a-low-request-quota.md) | An idle company's export failed at 100 requests per second |
| [0740-exec-lost-a-caught-signal](0740-exec-lost-a-caught-signal.md) | `exec` lost a signal that another thread had caught |
| [0746-sync-on-a-long-round-trip](0746-sync-on-a-long-round-trip.md) | `sync` on a round trip of 1.5 s |
| [0747-import-spent-its-own-quota](0747-import-spent-its-own-quota.md) | `kv import` spent a low request quota itself |
| [0850-exact-imports](0850-exact-imports.md) | An import is exact and complete, or fails |
| [0852-safe-delivery-defaults](0852-safe-delivery-defaults.md) | Variable names, denials and partial quotas |
| [1091-csi-provider](1091-csi-provider.md) | The CSI provider |
| [1150-a-volume-at-one-point](1150-a-volume-at-one-point.md) | Reading a CSI volume at one point |
| [1498-import-after-a-grant](1498-import-after-a-grant.md) | A first grant made the Vault import skip every key |
| [1499-import-left-a-key-without-a-value](1499-import-left-a-key-without-a-value.md) | A repeated import left a key without a value |
| [1517-sync-of-one-key](1517-sync-of-one-key.md) | `sync --key` removed the files of other keys (`agent-3`) |
| [1518-local-denial-removed-files](1518-local-denial-removed-files.md) | `sync` took a local denial for a quorum's (`agent-4`) |
| [1519-deleted-scope-ended-sync](1519-deleted-scope-ended-sync.md) | A deleted inner scope ended `sync` with a usage error (`access-2`) |
| [1520-revocation-without-issuer](1520-revocation-without-issuer.md) | A revoked `sync` kept its files while its issuer was down (`agent-5`) |
| [1521-files-of-deleted-namespace](1521-files-of-deleted-namespace.md) | An operator's `sync` kept the files of a deleted namespace (`agent-6`) |
| [1522-value-from-before-grant](1522-value-from-before-grant.md) | A value from before the grant ended `sync --key` (`history-3`) |
| [1523-unselected-unreadable-key](1523-unselected-unreadable-key.md) | An unreadable key blocked an `exec` that did not select it (`history-4`) |
| [1524-denied-volume-dropped-login](1524-denied-volume-dropped-login.md) | One denied CSI volume dropped the pod's login (`followup-8`) |
| [1525-volume-size](1525-volume-size.md) | The driver refused a CSI volume just below 4 MiB (`agent-7`) |
| [1531-late-expiry](1531-late-expiry.md) | `sync` and `WatchSecret` kept an expired value behind other expiries (`soak-5`) |
| [1535-comparison-with-change-log](1535-comparison-with-change-log.md) | Comparing delivery with the change log |
| [1805-import-after-a-grant-of-v0.4.0](1805-import-after-a-grant-of-v0.4.0.md) | The Vault import skipped each key that a grant of v0.4.0 had copied |
| [1810-size-of-a-volume](1810-size-of-a-volume.md) | A volume's size took quadratic time |
| [1826-timers-by-company](1826-timers-by-company.md) | One company's expiries delayed every company's in the change log (`soak-5`) |
| [2250-imported-numbers-after-a-grant](2250-imported-numbers-after-a-grant.md) | A grant shifted the version numbers of imported keys |
| [2251-translation-of-vault-policies](2251-translation-of-vault-policies.md) | Translating Vault's policies without widening access |
| [2252-time-of-a-migration](2252-time-of-a-migration.md) | Where the time of a migration goes |
| [2570-test-of-the-migration](2570-test-of-the-migration.md) | What a second installation showed about the migration from Vault |
| [3100-test-of-the-whole-migration](3100-test-of-the-whole-migration.md) | 45 of 49 checks with Vault stopped; a misspelled parameter of a real client; policies for leases |
