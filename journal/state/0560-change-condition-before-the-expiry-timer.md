# A change condition passed although the key had expired

**Found by** a model tester (`core3-6`). When 20,000 keys expired together, a get showed one as expired, and a later transaction that required no change of that key was saved.

**Cause.** Reads and value conditions apply an expiry by log time. The key's last change is set by the expiry's timer, and timers have a budget per block.

**Fix.** While timers lag, the condition also fails if any retained version has a due timer. Firing that timer instead does not work, because a failed transaction writes nothing. The rule is part of revision 2, as is the condition.
Incremental snapshots compare the same position, and already read every key in that case ([340](../watches/0340-incremental-snapshot-kept-expired-keys.md)).

**Cost.** During such a lag the condition reads all versions of its key, which counts as work. It also fails for a position that was read after the expiry, as it does once the timer has fired.

**Test.** `TestChangeConditionFailsBeforeLaggingExpiryTimerFires`.

**A regression** (a model tester, `fixes17-2`). `kv import-vault` made its attempts without a pause, and so failed during such a lag. It now waits up to two minutes while the key's last change stays the same:
`TestConflictWithoutNewChangeIsWaitedOut`. A position that shows the pending expiry would avoid the conflict, but every get would have to read all versions.
