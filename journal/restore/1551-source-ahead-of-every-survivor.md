# No survivor could check a source that was ahead of them all

**Found by** a model tester (`followup-12`), in 6 of 104 restores under load. Step 4 needs a second disk that reproduces the source's sequence number.

**Cause.** An export always held the state of its last decision, which only that disk may have reached.

**Fix.** `backup export --sequence N --with-later-blocks` writes the state at the lagging survivor's number, and all later blocks as the file's tail. That survivor checks the state, and every approver the tail's certificate.
The format is unchanged, and `restore plan` already prefers the earlier state of two files with the same blocks. It needs the option, because only the other survivor knows N.

**Test.** `TestLaggingSurvivorConfirmsSourceThatHoldsEveryWrite`. The tester's script still fails, because it runs only the command that cannot succeed.

**Open.** A tail cannot cross a membership command, and a disk cannot go back before its checkpoint. The runbook states the choice that remains. `TestLaggingSurvivorConfirmsSourceAfterMembershipCommand` is expected to fail.
