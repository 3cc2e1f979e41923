# Open: a changing key beside replies that take over 2 s

A model tester found it (fixes14-4). With f members down, and a needed member whose replies take 2.2 s to arrive, a key that changes every 100 ms cannot be read. Constant keys can.

**Cause.** The slow member has the highest floor. When its answer arrives, that state has left the others' history of 2 s, and it cannot answer below its floor. Each new frame repeats that.

**Attempt.** With a history of 10 s, the tester's script and the test pass, which confirms the cause. It was not kept. It only moves the bound, and every cluster would keep five times as many states, with their checkpoints, in memory.
That cost was not measured, for lack of time. Keeping the history only from an open frame's floor would avoid it, but a replica cannot tell which frames are still open.

**Test.** `TestChangingKeyIsReadableBesideRepliesSlowerThanHistory` is expected to fail.
