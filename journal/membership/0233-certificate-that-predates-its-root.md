# One member could void every receipt that it signed

**Found by** a model tester (`liars-3`). A member certified its signing keys from one second before its root's validity, and each receipt with its signature failed.

**Cause.** The log verifies a chain at log time. A receipt's verifier used the chain's own `NotBefore`, when the root was not valid yet.

**Fix.** `VerifySigningChainAtIssuance` uses the latest `NotBefore` of the chain and the root. A chain that is valid at any time is valid then, so existing receipts verify again.

**Same mistake elsewhere.** Proofs of equivocation use the same function now. The independent checker verified at the leaf's `NotAfter`, which a member could put beyond its root's. Wrapping keys and approvals are
checked by the log as clients check them.

**Cost.** None.

**Test.** `TestReceiptSignerVerifiesWithCertificateThatPredatesItsRoot`.
