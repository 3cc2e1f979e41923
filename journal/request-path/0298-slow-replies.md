# No get completed once replies took more than 1.1 s

**Found by** a model tester (`stress-8`).

**Cause.** A frame's lifetime followed the latency of answers, but only of those that arrived within it. It also followed the median member, so one slow correct member beside two silent liars had the same effect.

**Fix.** The lifetime grows by twice the duration of the lane's last frame, answered or expired, up to 8 s. A direct frame whose reads are being retried still completes them. The ping timeout grows by the duration of the connection's handshake.

**Failed attempt.** With only that, `TestOverloadIsRefusedEvenIfEveryFrameExpires` failed twice over. The evidence of an overload lasted 1.5 s, less than its frames now took, and the frame after an expired relayed one held the whole backlog.
The evidence now lasts for one more frame, and that frame holds one read. The test is unchanged.

**Cost.** After a slow frame, the next one that needs its expiry waits up to 8 s longer.

**Test.** `TestReadsAdaptToSlowReplies`.
