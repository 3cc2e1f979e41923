# A reload with a foreign enrollment credential stopped a replica

**Found by** a model tester (`oper3-24`). With an operator's or another company's credential, the replica stopped, and then waited for its issuer without a limit.

**Cause.** The preparation only parsed the credential, and the issuer's denial is retried.

**Fix.** Loading it checks its role and trust domain, so the reload is refused, and so is a start.

**Limit.** A credential of the right role and company that the issuer does not know still makes the replica wait. That is also the state in which a reissue waits for the issuer's restart. A further reload ends it.

**Test.** The subtest `foreign enrollment credential` of `TestReloadWithUnusableFilesEndsNoServer`, which fails without the fix.

**Known issue,** listed after a review. `testReloadWithUnknownEnrollmentCredentialFallsBack` shows the limit on real processes, and that a further reload ends it. No fix was tried.
