# After a missed return, `restore confirm` removes later grants (open)

**Found by** a model tester (`fix12-1`). A restore missed a company's return, in which it withdrew nothing. After its next return, `restore holds` exited with 0, and the company granted a new namespace.
`restore holds` then named that grant as an undone withdrawal, and `restore confirm` removed it. This is a regression of entry 2140. It denies access and widens none.

**Cause.** The marked `pending-withdrawals.bin` and `disk-grants.bin` stay. `ListUnsentWithdrawals` compares the latter with the running cluster although the company is confirmed, so every grant that the file lacks counts as removed, whenever it was made.

**No fix was tried.** No time was left to test a change of this logic. Entry 2140 stays, because its bug gave withdrawn access back.
The tester suggests comparing once: the first `restore holds` would store the removals in the pending file and delete `disk-grants.bin`. Grants made before that command would still be named.

**Workaround.** `restore confirm --clear ID` keeps the grant, or ends its hold after a confirmation without that flag. Repeating the grant also gives the access back, but leaves the hold listed. Each was run on a variant of the tester's script.

**Test.** `TestConfirmationAfterMissedReturnKeepsLaterGrant` is expected to fail. Its control, without a missed return, passes.
