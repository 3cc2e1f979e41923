# A restore that missed a company's return undid its withdrawals

**Found by** a model tester (`fix10-1`). A company was removed in the source, returned, and withdrew access. No approver had a file that showed the return. After its next return, `restore holds` reported it as confirmed, and the access was back.
v0.4.0 does the same. Entry 2080 made it worse: `restore confirm` left the saved withdrawals out and exited with 0, and a further restore dropped them.

**Cause.** `restoreTrust` and entry 2080 both assume that a company that is removed in the source and the plan has withdrawn nothing since.

**Fix** (`missed_return.go`). `apply` and `enter` mark `pending-withdrawals.bin` if the plan lists the company as removed, unless its disk has that very removal or precedes it in the same cluster, and its journal has no later entry. Without a disk, the file is marked.
Entry 2080 now drops only the entries of an unmarked file. For a marked one, `restore holds` names the withdrawals and exits with 1, `restore confirm` sends them or names them and fails, and a further restore keeps them.

**Tests.** `TestWithdrawalAfterMissedReturnIsSentOrNamed` fails without the mark. `TestWithdrawalBeforeRemovalIsNotSentByConfirmedCompany` covers the other side.
With an earlier restore, the tester's three accesses end at `restore confirm`. Without one, both commands name all three and fail. Its script still reports the bug in both cases, because of the first item below.

**Cost.** The mark is the file's `is_confirmation` field, which earlier releases ignore. A marked file can hold withdrawals that were lifted since, which deny access again.

**Open.**

- The access lasts from the restore until the company acts, because only its own disks show the return. A cluster that was never restored before has no trust record of the company and refuses its confirmation, which only new rules can change. `TestRestoreThatMissesReturnAwaitsConfirmation` is expected to fail.
- A removed grant that no journal has is found by a comparison with `disk-grants.bin`. Both commands make it, but a further restore does not.
- The limit of entry 2080 now has `TestApplyWithoutSourceAndDiskDeletesStaleWithdrawals`, which is expected to fail.

A model reviewer noted that `TestRestoreThatMissesReturnAwaitsConfirmation` has no return. It shows only the missing confirmation; the undone withdrawal was shown on real processes.
