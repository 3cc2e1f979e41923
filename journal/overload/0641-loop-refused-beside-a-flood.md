# A loop was refused beside a session that filled the frames

Two model testers found it (core3-2 and clients3-6). Sixteen callers of one session lost 591 of 5,419 puts to `ErrOverloaded` while another session of their `Client` flooded.

**Cause.** With full frames, a session counted as backlogged if it had one waiting request and the lane had 256. The exemption of loops covered only frames that are not full, and [482](0482-loop-refused-beside-a-shed-session.md) only waiting reads.

**Fix.** A session has a backlog only if its queue is at least the lane's average. That spares small loops, also those that start during the flood or are scheduled late.
A request that replaces one of its session's recent completions is spared too, unless the session raised its concurrency in the last 300 ms or was refused in the last second. That covers loops of any size.

**Failed attempt.** Without the 300 ms, a surge's first refusal came later, and `TestOverloadEndsWithSurge` failed with 4,978 on-time reads instead of 6,663. With the fix, its figures for the surge are as before.

**Rejected without a run.** Sparing every request right after a completion, as for frames that are not full: with a frame every 20 ms, a flood would never meet its first refusal.

**Limit.** A loop that starts during an overload, with more requests than the average session has waiting, looks like a flood. With 128 waiting sessions, only the second rule applies.

**Test.** `TestL2LoopIsNotRefusedBesideFloodThatFillsFrames`; 7 of its 8 cases fail without the fix. On two cores, the tester's script had 1,413 and 1,264 refusals of the loop before, and none after.
