# A replica rotated continuously in its CA's last interval

**Found** by a model tester (`leads-13`): 108 epochs in 45 s, which used up the company's revocations.

**Cause.** The CA's expiry shortens each certificate, so a new key was old at once. Channel keys had the same formula.

**Fix.** Both use `ComputeRenewalTime`, which first uses a key for a quarter of its time. Keys of the usual lifetime are unaffected.

**Tests.** `TestK2KeyThatTheCAShortenedIsNotRotatedAtOnce`, `TestCredentialsThatTheCAShortenedAreNotRenewedAtOnce`.
