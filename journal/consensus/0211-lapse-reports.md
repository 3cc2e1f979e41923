# A removed member made every replica renew its channel keys

**Found** by a model tester (`leads-14`): 40 renewals in 20 s at each replica.

**Cause.** A report of a lapsed binding needs no binding, and was accepted from any member.

**Fix.** A removed member's report is ignored, and a suspended one's counts once a minute, so that it can still follow the log to its lift. A backoff for all members was rejected:
after wrong clocks are corrected, correct ones need the renewal at once. So a liar that is a voter can still cause two renewals a second until it is suspended.

**Test.** `TestK3LapseReportsOfExcludedMembersCauseFewRenewals`.
