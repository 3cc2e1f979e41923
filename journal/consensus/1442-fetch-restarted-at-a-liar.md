# Each view asked the same liar for a locked block

Found by a model tester, on real processes. v0.4.0 has it too.

**Symptom.** Two restarted replicas lacked a few locked blocks. Two liars stopped voting and sent them bulk messages. The view changed every 8 s, and nothing was saved for 420 s.

**Cause.** Arriving bytes hold a block request open for 10 s, which is longer than such a view. A new view discarded the fetch with its rotation, and began at `fetchSource`, which the liar had become by pushing the tip.
1437 is the same mistake for snapshots: something ended a request before its timeout could blame the source.

**Fix.** `abandonFetches` moves `fetchSource` past a member that owes a required block.

**Rejected.** Asking several sources for a late block, which puts several copies on a slow link.

**Test.** `TestO7EachViewAsksAnotherSourceForLockedBlock`. Its first version passed without the fix, because the member that delivered the tip was correct.

**Cost.** None. Each liar can still cost one view.

**A model tester broke this fix.** A liar pushed one more block of the locked chain in each view, and so became `fetchSource` again each time. Now only a member that was asked does (`TestO7MemberThatWasNotAskedIsNotAskedNext`).
