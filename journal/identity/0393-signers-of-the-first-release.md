# Receipts and backups of v0.1.0 were refused

**Found** by a model tester (operator1-2). One signer's issuer had used a CA of its company's own PKI, which v0.1.0 accepted.

**Cause.** The offline verifiers applied the later rule that only the issuer's CA certifies replicas.

**Fix.** A file cannot prove which release wrote it, and accepting any CA would let q workload CAs forge one. So a chain under the original rules
counts only if f+1 others meet the current ones: one of those is correct, and signed the digest of the epoch's keys. A CA from `sign-workload-ca`,
which v0.1.0 lacked, never counts. Approvals in member list steps have the same rule and their own upgrade step.

**Cost.** A file with fewer than f+1 signers under generated CAs still needs v0.1.0 to verify. Forging a file offline takes f+1 retired keys and the
other signers' hand-made CAs, where such CAs exist.

**Test.** `TestSignersUnderExternalAuthoritiesOfFirstReleaseNeedFPlusOneOthers`.
