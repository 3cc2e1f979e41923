# A write took effect after its two minutes

Found by a model tester, with full disks and a writer whose clock was 20 s ahead. v0.4.0 has it too.

**Symptom.** A get 123 s after an unknown put returned the old value, and the put then committed.

**Cause.** The host signed a deadline 85 s ahead, and replicas refuse reads from 30 s after it. That left 5 s for the host's own clock.

**Fix.** The signed lifetime is 55 s, which leaves a whole skew for each. The host still asks for the outcome until two minutes.

**Test.** `TestSignedDeadlineLeavesMarginWithinTwoMinutes`, with the tighter bound. `TestRollbackWaitsForBulkExpiry` moved log time a minute ahead of the host, and now moves it 30 s.

**Cost.** A write outlasts an outage of 55 s instead of 85 s. I missed that the time also covers the transfer: a model tester found that 1 MiB now needs 135 KiB/s instead of 90.
I kept the fix, because the old bug was a wrong answer. Sending a large request whole to one member after another might restore that, and is untried.

**Open.** A clock that is further ahead extends the time by as much. Taking the deadline from log time would end every write that is sent while that time stands.
Replicas cannot refuse distant deadlines, because released clients sign them.
