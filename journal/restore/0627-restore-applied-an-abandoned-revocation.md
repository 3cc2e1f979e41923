# A restore applied a revocation that had never committed

**Found by** a model tester (`operator3-1`). One replica had locked a revocation and then stayed down, while the others decided other blocks. Its approval listed the revocation, although the source was 120 blocks later.

**Cause.** `approve` executed the locked blocks of its disk whatever the source showed, and took each revocation that the source lacks for a later one.

**Same mistake elsewhere.** `--known` files, and `apply`, which asked to repeat that revocation. An earlier `--known` file also brought back a block that the own disk showed to be lifted.

**Fix.** `approve` takes the latest history among the source, its disk and certified backups, by the rule that selects a source. It drops the locked blocks of each earlier one, and all of it unless the latest is the source.
`apply` drops the disk's locked blocks if its own approval or f+1 others are later. An export in `--known` never outranks anything, because a liar could forge one to drop a confirmed revocation.

**Failed attempt.** Dropping only the locked blocks of every earlier history would list a decided block whose unblock was among them.

**Open.** If the source is earlier than the lock, and only other approvers' disks have replaced it, the restore still applies the withdrawal. Its owner did sign it, and never learned the outcome.
Up to f later approvers cannot be told from liars that want a confirmed revocation dropped. [723](0723-later-approvers-refute-no-lock.md) shows that f+1 cannot refute it either.
A restore from the later disk's export, which the manual recommends, avoids it. `TestRestoreSkipsRevocationThatAnotherApproverHasAbandoned` is expected to fail.

**Tests.** `TestRestoreSkipsRevocationThatTheSourceHasAbandoned` and `TestEarlierFileBringsBackNoBlockThatOwnDiskHasLifted` fail without the fix. `TestUncertifiedFileDropsNoLockedRevocation` guards the exception.
