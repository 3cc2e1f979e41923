# One liar made receipts that standard libraries refused

**Found by** a model tester (`liars-9`). A member added a point of order 8 to its signatures, and `crypto/ed25519` refused half of the receipts.

**Cause.** The client verified with the cofactored equation, and a receipt has no spare signature.

**Fix.** A new receipt takes only signatures that pass the cofactorless equation and have no small-order R. Those of correct members do. Votes and existing receipts are verified as before, because a stored one may depend on that.

**Cost.** No further verification: the stricter check replaces the other.

**Test.** `TestW3ReceiptOmitsSignatureThatStandardLibraryRefuses`.
