# A remembered refusal was renewed without a login (`client4-1`)

Found by a model tester of 1951, whose regression it is.

**Symptom.** While the failed primary's host was silent, the rotator never tried the promoted standby again.

**Cause.** `selectPrimary` took the standby's refusal from its guard, waited for the silent host, and gave the refusal back to the guard. If the delay had ended meanwhile, that started a longer one.

**Fix.** A guard receives only the results of logins.

**Test.** `TestRememberedRefusalIsNotRenewedBesideSilentHost` fails without the fix.

**Cost.** None.
