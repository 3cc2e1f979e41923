# The independent checker rejected a correct receipt

Found by one failed run of `make independent-check` in three, with 1 of 74,181 receipts.

**Symptom.** "The signed result has other versions", for a transaction of one delete and seven puts.

**Cause.** The checker compared the last results with the caller's steps, because it took the installation of a data key to come first. The client installs the key directly before the first put that needs it.
The signed versions were 9, 11, 11, 12, ..., where the first 11 was the data key's. The product had returned the right ones.

**Fix.** The checker allows one further result, and only directly before the first put. That is stricter: it used to ignore any number of leading results. The recorded history now passes.

**Test.** `TestResultHasEachStepAndAtMostOneInstallBeforeFirstPut`.
