# A loop's read was refused beside a session that was shed

A model found it while reviewing [476](0476-steady-load-below-half-a-second.md). It predates that change.

**Cause.** A session with a fixed number of requests is admitted during an overload. But a lane that refuses any session also refused every read that had waited 300 ms, including the loop's. Writes have no such rule.

**Fix.** That rule spares a read that started right after a completion in its session, unless the session itself was refused in the last second.

**Failed attempt.** Deciding at the read's start spared a surge's first backlog too. In `TestOverloadEndsWithSurge`, the on-time reads of the first 3 s fell from 20,863 to 11,559. With the fix, all of that test's figures are as before.

**Test.** `TestL2LoopIsNotRefusedBesideSessionThatIs` fails without the fix.
