# A cutoff of operators was 30 days off

**Found by** a model tester (`oper3-23`). A cutoff revoked operators that were created up to 30 days after it, and no recent cutoff could be set.

**Cause.** Execution compares the first certificate's `NotBefore`, which a root backdates by 30 days. The tests' operators were not backdated.

**Fix.** The client subtracts `RootBackdating`, and a restore's output adds it. Execution is unchanged, so it works under both protocol versions. Less backdating is no option, because a restore derives creation times from it.

**Cost.** None. A stolen CA can give an operator any date, so that needs the CA's revocation, as before.

**Test.** `TestCutoffEndsOnlyEarlierOperators`, which fails without the fix. It takes over the refusal of a cutoff that covers its signer from `TestCutoffEndsOnlyEarlierEnrollments`, whose operator is not backdated.
