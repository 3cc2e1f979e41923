# A stale `disk-grants.bin` held later grants

**Found by** a model tester (`fix5-23`), against entry 1853. A company returned after two restores and needed no confirmation. At the next restore, its confirmation held every grant since the return.

**Cause.** Only a confirmation deleted the file.

**Fix.** `apply` and `enter` keep the file only while the company is unconfirmed in the cluster that it leaves. The source shows that, or else the company's disk.

**Test.** `TestApplyDeletesDiskGrantsOfCompanyThatNeededNoConfirmation` fails without the fix.

**Limit.** With neither a source nor a disk the file stays, because a false hold is safer than a lost withdrawal.
