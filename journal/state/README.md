# Journal: State machine

Execution, quotas, expiry and rules revisions. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0004-state-records](0004-state-records.md) | The layout of the state's records |
| [0111-cost-of-a-chain](0111-cost-of-a-chain.md) | The cost of a chain, and what a CA may certify |
| [0115-one-point-of-a-prefix](0115-one-point-of-a-prefix.md) | Reading a prefix at one point |
| [0116-expiry-and-restored-versions](0116-expiry-and-restored-versions.md) | Expiry, expired keys, and version numbers after a restore |
| [0118-bounded-work](0118-bounded-work.md) | Bounding the work of one request |
| [0119-put-permission-and-workload-list](0119-put-permission-and-workload-list.md) | The put permission and the workload list |
| [0230-rules-revision-2](0230-rules-revision-2.md) | Execution rules revision 2 |
| [0231-oversized-change-record](0231-oversized-change-record.md) | One burst of undeletes broke backups and snapshot transfers |
| [0232-kind-of-an-expiry](0232-kind-of-an-expiry.md) | A patch inherited a default deadline from v0.1.0 |
| [0235-blocked-grants-after-removal](0235-blocked-grants-after-removal.md) | A blocked company kept its grants through its removal |
| [0245-quota-and-separate-install](0245-quota-and-separate-install.md) | The quota refused a transaction that freed bytes |
| [0246-small-deviations](0246-small-deviations.md) | Six small deviations from the documented results |
| [0247-four-mebibytes](0247-four-mebibytes.md) | `GetMany` refused values that totaled 4 MiB |
| [0249-limits-that-stay](0249-limits-that-stay.md) | Versions after a restore, and records outside the quotas |
| [0252-delete-of-an-expired-version](0252-delete-of-an-expired-version.md) | A delete that changed nothing moved a key's `updated_at` |
| [0371-rollback-after-destroy](0371-rollback-after-destroy.md) | A rollback brought back a destroyed value |
| [0434-keys-erased-by-a-reversible-expiry](0434-keys-erased-by-a-reversible-expiry.md) | Correcting a clock step halted the cluster for good |
| [0435-undelete-after-a-clock-step](0435-undelete-after-a-clock-step.md) | An undelete after a clock step removed an expiry that was still ahead |
| [0437-expired-values-after-an-outage](0437-expired-values-after-an-outage.md) | Reads returned values that had expired during an outage |
| [0448-two-limits-read-again](0448-two-limits-read-again.md) | Two open limits, read again |
| [0560-change-condition-before-the-expiry-timer](0560-change-condition-before-the-expiry-timer.md) | A change condition passed although the key had expired |
| [0800-integer-rules-revision](0800-integer-rules-revision.md) | The rules revision is an integer with named features |
| [0861-a-bound-on-revocations](0861-a-bound-on-revocations.md) | Revocations grew the state without a bound |
| [1243-later-fields-in-earlier-blocks](1243-later-fields-in-earlier-blocks.md) | An earlier block is decoded with its release's fields |
| [1320-rules-revision-4](1320-rules-revision-4.md) | Rules revision 4, and the clusters that start under it |
| [1321-uncharged-tombstones](1321-uncharged-tombstones.md) | Tombstones counted toward no quota |
| [1322-uncharged-outcomes](1322-uncharged-outcomes.md) | Outcomes of refused writes count toward no quota |
| [1324-copies-pruned-at-the-limit](1324-copies-pruned-at-the-limit.md) | A grant or a rollback pruned a version at the limit |
| [1325-default-expiry-of-deleted-versions](1325-default-expiry-of-deleted-versions.md) | A rollback revived a value after its default expiry |
| [1490-undo-applied-the-present-lifetime](1490-undo-applied-the-present-lifetime.md) | An undo gave an expiry to a value that had none |
| [1491-metadata-of-a-recreated-key](1491-metadata-of-a-recreated-key.md) | A restore omitted the metadata of a key that was created again |
| [1492-rollback-during-a-bulk-expiry](1492-rollback-during-a-bulk-expiry.md) | A rollback failed with a conflict while other keys expired |
| [1493-truncated-times-of-versions](1493-truncated-times-of-versions.md) | A rollback to a printed time chose the version before it |
| [1495-deletion-of-a-large-namespace](1495-deletion-of-a-large-namespace.md) | A refused deletion had removed the namespace's grants |
| [1497-races-of-the-version-count](1497-races-of-the-version-count.md) | The count of versions before the switch had three gaps |
| [1441-outcomes-and-changes-outside-the-quota](1441-outcomes-and-changes-outside-the-quota.md) | Outcomes and the change log counted toward no quota (`triage-12`) |
| [1501-estimated-expiry-before-the-switch](1501-estimated-expiry-before-the-switch.md) | A rollback took an estimated expiry for a fact |
| [1557-repeated-restore-reverted-a-reset](1557-repeated-restore-reverted-a-reset.md) | A repeated `kv restore` enabled a setting again |
| [1558-rollback-lifted-an-expiry-that-passed](1558-rollback-lifted-an-expiry-that-passed.md) | A rollback removed an explicit expiry that passed during it |
| [1784-write-rate-refused-a-lower-grant](1784-write-rate-refused-a-lower-grant.md) | An exhausted write rate refused to lower a grant |
| [1808-deletion-after-many-purges](1808-deletion-after-many-purges.md) | Many tombstones blocked a namespace's deletion |
