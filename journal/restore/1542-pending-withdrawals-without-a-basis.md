# `restore confirm` failed on withdrawals from the company's disk

**Found by** a model tester (`restore-6`). A company that applied late with a disk ahead of the source got "invalid request" from every confirmation.

**Cause.** `apply` saved the disk's changes without a basis, which execution refuses.

**Fix.** `listDiskChanges` gives each change its basis: attested if the decided state has it, and unverified if only a lock does. A stored change without a basis counts as unverified, because it may come from an abandoned lock.
The confirmation and its dry run drop the same invalid changes.

**Tests.** `TestPendingWithdrawalFromOwnDiskIsValidInConfirmation`, `TestPendingWithdrawalFromLockIsUnverified` and `TestPendingWithdrawalWithoutBasisIsUnverified` fail without the fix.

**Cost.** A disk with locked blocks is compared with the source twice.
