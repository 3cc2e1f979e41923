# An expected failure accepted any failure

**Found by** a model reviewer of the tests.

**Cause.** `ExpectFailure` passed if its check recorded anything. So a known bug could worsen, or another one replace it, unnoticed.

**Fix.** Each call names its failure with a regular expression, which every recorded failure must match. The pattern does not see the stack trace, and may not match the empty string.
Where the check measures something, the pattern or an assertion before the call limits the value. The limits of simulator scripts leave room for another random schedule: 25 s for a measured 17 s, or 10 view changes for 7.

**Limit.** A check of one boolean has only one failure, so its pattern adds nothing. The test's earlier assertions must then show that the set-up worked.

**Test.** `TestExpectFailureAcceptsOnlyTheNamedFailure`.
