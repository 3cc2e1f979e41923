# An approval of a suspension could not be seen or withdrawn

**Found by** a model tester (`consensus-5`). `member lift` reported success, and a second company's approval then suspended the member.

**Cause.** A lift of a member that was not suspended changed nothing, and the client skipped approvals without a change.

**Fix.** A lift or a suspension that is already in effect withdraws the company's approval of the opposite. Both are listed as proposals, which `proposal approve` and `proposal withdraw` accept.

**Cost.** A program that lists proposals now also gets suspensions.

**Tests.** `TestLiftWithdrawsOwnPendingSuspension`, `TestPendingSuspensionIsListedAndWithdrawn`.
