# Journal: Backup and restore

Backups, and rebuilding a cluster from them. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0042-backup-and-restore](0042-backup-and-restore.md) | Certified backups, and a restore as a new cluster |
| [0125-restore-time](0125-restore-time.md) | The time to restore a wiped replica |
| [0260-export-of-locked-blocks](0260-export-of-locked-blocks.md) | Two survivors confirmed blocks that never committed |
| [0261-overwritten-recovery-key](0261-overwritten-recovery-key.md) | A new root's files replaced the only recovery key |
| [0262-keys-of-a-sent-approval](0262-keys-of-a-sent-approval.md) | A failed approval destroyed the keys of the one that was sent |
| [0263-genesis-record-above-the-file-limit](0263-genesis-record-above-the-file-limit.md) | A restore wrote a genesis file that no process could load |
| [0264-wrapping-keys-after-a-restore](0264-wrapping-keys-after-a-restore.md) | A restore brought back an obsolete wrapping key |
| [0266-removed-company-after-a-restore](0266-removed-company-after-a-restore.md) | A restore brought back a removed company |
| [0267-withdrawals-of-trust-after-a-restore](0267-withdrawals-of-trust-after-a-restore.md) | A restore lifted a suspension |
| [0268-revocations-that-no-approver-knows](0268-revocations-that-no-approver-knows.md) | Open: a restore loses what no approver knows |
| [0269-false-withdrawals-by-one-approver](0269-false-withdrawals-by-one-approver.md) | Open: one approver can list false withdrawals |
| [0270-revoked-proposed-root-after-a-restore](0270-revoked-proposed-root-after-a-restore.md) | A restore brought back a thief's revocation of the new root |
| [0271-recovery-wraps-after-a-restore](0271-recovery-wraps-after-a-restore.md) | A restore undid the rewrap to a new recovery key |
| [0275-mount-points-in-a-restore](0275-mount-points-in-a-restore.md) | `restore apply` failed on a mount point |
| [0277-backup-and-audit-on-a-slow-link](0277-backup-and-audit-on-a-slow-link.md) | A backup and an audit never finished at 2 Mbit/s |
| [0279-expiry-of-a-second-plan](0279-expiry-of-a-second-plan.md) | The plan of a second restore expired early |
| [0281-trust-file-of-an-intermediate-cluster](0281-trust-file-of-an-intermediate-cluster.md) | An intermediate cluster's trust file timed out |
| [0282-return-after-a-restore](0282-return-after-a-restore.md) | A company that was out during a restore could not return |
| [0283-added-issuer-after-a-restore](0283-added-issuer-after-a-restore.md) | An added issuer blocked its replica after a restore |
| [0284-offline-commands-on-a-full-disk](0284-offline-commands-on-a-full-disk.md) | Offline commands waited for ever on a full disk |
| [0411-going-back-lost-revocations](0411-going-back-lost-revocations.md) | The way back from the upgrade lost revocations |
| [0521-false-revocations-beyond-denial](0521-false-revocations-beyond-denial.md) | A false revocation could disable a company for good, or bring back a stolen key |
| [0522-withdrawals-on-a-disk-that-did-not-approve](0522-withdrawals-on-a-disk-that-did-not-approve.md) | A restore lost withdrawals that a surviving disk held |
| [0524-going-back-after-a-new-root](0524-going-back-after-a-new-root.md) | Going back left a new root's wrapping key off the issuer |
| [0552-apply-passed-a-disk-that-it-had-not-checked](0552-apply-passed-a-disk-that-it-had-not-checked.md) | `restore apply` passed a disk that it had not checked |
| [0554-apply-refused-a-lagging-disk](0554-apply-refused-a-lagging-disk.md) | `restore apply` refused a disk with a block that had been lifted |
| [0570-recovery-beside-moved-data-without-keys](0570-recovery-beside-moved-data-without-keys.md) | Open: a recovery is not recognized beside moved data without keys |
| [0620-restore-ignored-data-that-was-moved-aside](0620-restore-ignored-data-that-was-moved-aside.md) | A restore ignored data that the replica had moved aside |
| [0621-abandoned-locks-hid-withdrawals-from-apply](0621-abandoned-locks-hid-withdrawals-from-apply.md) | Abandoned locked blocks hid withdrawals from `restore apply` |
| [0623-open-false-revocations-in-a-restore](0623-open-false-revocations-in-a-restore.md) | Open: false revocations in a restore, second attempt |
| [0624-killed-command-left-a-copy-of-the-state](0624-killed-command-left-a-copy-of-the-state.md) | A killed offline command left a copy of the state for good |
| [0625-wrong-bound-for-the-end-of-the-old-cluster](0625-wrong-bound-for-the-end-of-the-old-cluster.md) | The manual understated how long the old cluster can run after a restore |
| [0627-restore-applied-an-abandoned-revocation](0627-restore-applied-an-abandoned-revocation.md) | A restore applied a revocation that had never committed |
| [0628-one-approver-silenced-apply](0628-one-approver-silenced-apply.md) | One approver could make `restore apply` pass a disk with a removed grant |
| [0629-interrupted-enter-could-not-be-repeated](0629-interrupted-enter-could-not-be-repeated.md) | An interrupted `company enter` could not be repeated |
| [0631-restore-purged-temporary-keys-at-once](0631-restore-purged-temporary-keys-at-once.md) | A restore purged expired temporary keys at once |
| [0632-enter-kept-the-previous-clusters-data](0632-enter-kept-the-previous-clusters-data.md) | `company enter` kept the previous cluster's data |
| [0707-late-apply-with-a-current-trust-file](0707-late-apply-with-a-current-trust-file.md) | A company that missed a removal and a restore could not apply by the documented step |
| [0709-gaps-in-the-restore-runbook](0709-gaps-in-the-restore-runbook.md) | Two gaps in the runbook's restore |
| [0710-suspended-member-beside-moved-data](0710-suspended-member-beside-moved-data.md) | `backup export` refused a suspended member's disk beside damaged data from which it had recovered |
| [0720-export-passed-over-damaged-data](0720-export-passed-over-damaged-data.md) | `backup export` passed over damaged data that was later than its result |
| [0721-refused-source-in-known-23](0721-refused-source-in-known-23.md) | No bug: `approve` refused the source of `known-23` |
| [0723-later-approvers-refute-no-lock](0723-later-approvers-refute-no-lock.md) | Open: f+1 later approvers cannot refute a locked revocation |
| [0810-a-restore-fails-closed](0810-a-restore-fails-closed.md) | A restore fails closed |
| [1060-writes-after-an-import](1060-writes-after-an-import.md) | A write that follows an import after a restore gets its native number |
| [1062-one-company-undoes-its-mistake](1062-one-company-undoes-its-mistake.md) | `kv restore` and `kv rollback --at` write new versions |
| [1240-cas-on-imported-versions](1240-cas-on-imported-versions.md) | A `cas` from the lost history matched an imported version |
| [1246-lookups-in-a-backup](1246-lookups-in-a-backup.md) | `restore approve` took quadratic time |
| [1540-grants-of-a-returned-company](1540-grants-of-a-returned-company.md) | A restore gave a returned company its earlier grants back |
| [1541-enter-discarded-withdrawals](1541-enter-discarded-withdrawals.md) | `company enter` discarded a returning company's withdrawals |
| [1542-pending-withdrawals-without-a-basis](1542-pending-withdrawals-without-a-basis.md) | `restore confirm` failed on withdrawals from the company's disk |
| [1543-return-of-an-unconfirmed-voter](1543-return-of-an-unconfirmed-voter.md) | A company that missed a restore and was then removed could not return |
| [1544-repeated-confirmation](1544-repeated-confirmation.md) | A repeated confirmation brought back cleared holds |
| [1545-two-missed-restores](1545-two-missed-restores.md) | A company that had missed two restores had no way back |
| [1546-deleted-namespace-was-no-later-write](1546-deleted-namespace-was-no-later-write.md) | A restore did not notice the deletion of a namespace |
| [1547-apply-deleted-an-operators-credential](1547-apply-deleted-an-operators-credential.md) | `restore apply` deleted an operator's credential |
| [1548-namespaces-of-a-company-removed-after-the-source](1548-namespaces-of-a-company-removed-after-the-source.md) | A restore closes the namespaces of a company that was removed after the source |
| [1549-going-back-lost-cutoffs](1549-going-back-lost-cutoffs.md) | Going back readmitted certificates that a cutoff had revoked |
| [1453-recovery-marker](1453-recovery-marker.md) | Offline commands stopped at moved data from which the replica had recovered |
| [1550-journals-that-missed-a-withdrawal](1550-journals-that-missed-a-withdrawal.md) | A journal that had missed a withdrawal counted as complete |
| [1551-source-ahead-of-every-survivor](1551-source-ahead-of-every-survivor.md) | No survivor could check a source that was ahead of them all |
| [1440-unverified-chain-in-a-backup](1440-unverified-chain-in-a-backup.md) | One liar made `backup create` fail |
| [1552-second-loss-before-the-first-backup](1552-second-loss-before-the-first-backup.md) | A restored cluster that lost its disks before its first backup had no source |
| [1553-false-block-in-a-recreated-namespace](1553-false-block-in-a-recreated-namespace.md) | A lagging disk blocked a principal in a recreated namespace |
| [1554-the-runbooks-as-a-state-machine](1554-the-runbooks-as-a-state-machine.md) | The runbooks as a state machine |
| [1555-journal-of-an-unused-approval](1555-journal-of-an-unused-approval.md) | A confirmation omitted the journal of an unused approval |
| [1556-client-directory-after-two-restores](1556-client-directory-after-two-restores.md) | `--journal` refused a client's directory after two missed restores |
| [1559-returned-grantee-of-a-removed-owner](1559-returned-grantee-of-a-removed-owner.md) | A returned company regained its grants from a removed owner |
| [1560-approval-after-a-missed-restore](1560-approval-after-a-missed-restore.md) | A company that had missed a restore could not approve the next |
| [1850-interim-keys-ignored-a-restore](1850-interim-keys-ignored-a-restore.md) | After a restore, a revoked CA certified interim keys |
| [1851-revoked-ca-took-a-returning-vote](1851-revoked-ca-took-a-returning-vote.md) | A replica under a revoked CA took the vote of a returning company |
| [1852-returned-owner-could-not-clear-holds](1852-returned-owner-could-not-clear-holds.md) | A returned owner could not clear its holds |
| [1853-removed-grants-of-an-archived-disk](1853-removed-grants-of-an-archived-disk.md) | `company enter` lost the removed grants of a disk |
| [1854-tail-across-a-membership-command](1854-tail-across-a-membership-command.md) | A source's tail could not cross a membership command |
| [1855-withdrawals-that-left-no-trace](1855-withdrawals-that-left-no-trace.md) | Two open issues of a restore have no fix within its promises |
| [1930-candidate-at-a-restore-had-its-revoked-ca](1930-candidate-at-a-restore-had-its-revoked-ca.md) | A candidate at a restore was admitted under its revoked CA |
| [1931-another-companys-hold-hid-a-withdrawal](1931-another-companys-hold-hid-a-withdrawal.md) | Another company's hold hid the owner's withdrawal |
| [1932-stale-disk-grants](1932-stale-disk-grants.md) | A stale `disk-grants.bin` held later grants |
| [2080-stale-pending-withdrawals](2080-stale-pending-withdrawals.md) | A stale `pending-withdrawals.bin` repeated lifted blocks |
| [2081-publication-before-the-confirmation](2081-publication-before-the-confirmation.md) | The return's runbook published keys before the confirmation |
| [2082-enter-beside-a-received-genesis-file](2082-enter-beside-a-received-genesis-file.md) | `company enter` skipped the disk beside a received genesis file |
| [2140-a-restore-that-missed-a-return](2140-a-restore-that-missed-a-return.md) | A restore that missed a company's return undid its withdrawals |
| [2170-later-grants-after-a-missed-return](2170-later-grants-after-a-missed-return.md) | After a missed return, `restore confirm` removes later grants (open) |
| [2171-first-return-taken-for-a-missed-one](2171-first-return-taken-for-a-missed-one.md) | A first return is taken for a missed one (open) |
| [2740-a-restore-returns-no-access](2740-a-restore-returns-no-access.md) | A restore returns data and no access |
| [2741-successors-of-the-tests-of-withdrawals](2741-successors-of-the-tests-of-withdrawals.md) | Successors of the tests of withdrawals |
| [2790-test-of-the-restore-without-access](2790-test-of-the-restore-without-access.md) | A test of the restore that returns no access |
| [2412-a-refusal-overtook-the-new-credential](2412-a-refusal-overtook-the-new-credential.md) | A running command exited after a restore, although its credential had been replaced |
