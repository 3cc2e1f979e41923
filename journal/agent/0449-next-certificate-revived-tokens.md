# A workload's next certificate revived the tokens of its revoked one

**Found by** a model tester (clients2-6). After `revoke-certificate` and a new enrollment, the token file's token and its descendants worked again.

**Cause.** Those tokens follow the workload's session, which took any certificate of the same ID as a renewal.

**Rejected.** Ending the tokens at every other enrollment would miss an external PKI, whose every certificate is another series, and would break clients that read their token once. Asking the cluster inside the reload would stop all reloads in an outage.

**Fix.** Before the session takes a certificate that it has not renewed itself, the agent asks the cluster about the previous one, in the background. If that is revoked, it replaces the session and its token file (journal 456).
It also asks during a certificate's last 5 s, because the cluster gives no verdict on an expired one. A certificate login can use the new certificate at once.

**Limits.** A revocation that follows the replacement does not end the tokens. Neither does one that the agent could not learn before the certificate expired, or the refusal of a whole session, as after a new root.
Journal 459 removes the first two limits.

**Cost.** One read for each such replacement, and the token file uses the new certificate a second later. In an outage it keeps the previous one until that expires.

**Test.** `RevokedCertificateEndsFileTokens` in `TestAgent`, which fails without the fix. The tester's script passes.
