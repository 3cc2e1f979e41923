# One liar stopped a snapshot transfer forever

Found by a model tester of the fix in 1303, on real processes. v0.4.0 has it too.

**Symptom.** A liar dropped the request for the manifest and sent other bytes. The replica stayed in `fetching snapshot` for the whole 90 s.

**Cause.** Arriving bytes extend a request by 10 s plus its timeout, but the transfer's stall by only 10 s. The transfer ended first and cancelled the request without a penalty. The next one asked the same member.

**Fix.** `abortTransfer` fails the source of every overdue request that it cancels.

**Rejected.** Failing every open source gives all the same rank for five seconds, in which the liar is asked again.

**Test.** `TestC8SourceThatSendsOtherBytesIsNotAskedAgain`.

**Cost.** None. Each liar still costs about 10 s, after which it is avoided for 80 s.
