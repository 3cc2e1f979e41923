# Two survivors confirmed blocks that never committed

**Found by** a model tester (`known-23`). Two replicas had locked blocks that a later view replaced. Their exports had the highest sequence number and confirmed each other, so the restore
lost a saved write that two other disks held, and gained up to 692 keys that were never saved.

**Cause.** An export executed the locked blocks and reported the result as one state. No command showed a view.

**Options.** Stopping at the last decision makes digests agree, but loses a write whose decision was not synced yet (journal 62). Putting only the view into the header leaves two digests for one sequence number.

**Fix.** An export holds the decided state, and beside it the highest certificate with its blocks. The lock's q signatures verify against the state's epoch, so only the state needs a second survivor.
`--sequence` refuses a block that is only locked. `restore plan` takes several sources, drops those that lack another's decision, and ranks the rest by view and sequence number. `apply` executes the locked blocks.
`plan` and `approve` refuse locked writes that the own disk's later history does not include.

**Same mistake elsewhere.** A lock whose block was never logged added nothing to an export. The export now falls back to the last lock with a logged chain, and a replica logs the chain before its lock.

**Cost.** New fields in an export's header and in a plan. `plan` replays the company's disk, so its replica must be stopped. `approve` makes a temporary copy of a source with locked writes.
An export of an earlier release still opens, but nothing tells whether it includes locks. The first release's fixture ends with a lock, so its test now computes the final digest itself.

**Tests.** `TestRestorePrefersLaterViewToLongerLock`, `TestLockedBlockThatAnotherDiskDecidedIsRestored`, `TestExportKeepsEarlierLockIfLastLockedBlockWasNotLogged` and `TestLockedBlocksNeedTheirCertificate`.
At first no test failed without the check of decisions, because the view decided every case; a source without a certificate now covers it. The script passed 11 of 11 runs.
