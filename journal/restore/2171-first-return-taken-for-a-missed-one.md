# A first return is taken for a missed one (open)

**Found by** a model tester (`fix12-2`). A company lifted a block and repeated a removed grant. It approved a restore but never applied it, was removed, and returned after a second restore.
`restore holds` named every withdrawal in its journal, and `restore confirm` denied both accesses. Entry 2170 then applies too. This is a regression of entry 2140. It denies access and widens none.

**Cause.** `readReturnEvidence` returns `returnPossible` if the removal is in a later cluster than the disk, although such a disk shows no return after that removal.

**No fix was tried.** No time was left to test a change of this logic. Entry 2140 stays, because its bug gave withdrawn access back.
The tester suggests `returnExcluded` if the disk's cluster precedes that of the removal, unless the disk can hold a return that an earlier restore missed.

**Workaround.** `restore confirm --clear ID` leaves each false withdrawal out, or ends its hold after a confirmation without that flag. `namespace unblock` is denied while the block is held. Each was run on a variant of the tester's script.

**Test.** `TestFirstReturnAfterUnappliedRestoreRepeatsNoWithdrawal` is expected to fail: a revocation from before both restores is sent again. Its control, which applies the first restore, passes.
