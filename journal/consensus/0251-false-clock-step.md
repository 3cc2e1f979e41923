# One block of a liar delayed expiries for watchers

**Found by** a model tester (`core1-2`). After a leap of 56 s that the primary flagged as a step of its clock, watchers and `sync` saw each expiry 56 s late, for ten minutes.

**Cause.** Timers believed the flag, which no backup can check, and lagged by the leap.

**Fix.** Revision 2 ignores the flag, and an expiry's timer never lags (234). Running time omits only gaps of over two minutes, which a primary cannot cause.

**Cost.** None beyond that of 234.

**Test.** `TestLeapWithinReachOfLiarDelaysNoExpiryChange`.
