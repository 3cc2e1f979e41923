# Another company's hold hid the owner's withdrawal

**Found by** a model tester (`fix5-22`), against entry 1853. `restore confirm --clear-from` gave back a grant that the owner's disk had removed.

**Cause.** The saved disk was compared with the grants as the holds leave them, so the owner never claimed a held one.
By reading, there were two more paths. `apply` and `confirm` dropped a withdrawal of the owner's disk or journal if any company held it. And `--clear-from` in the first confirmation overrode the claim that this confirmation sends.

**Fix.** The owner claims each of its withdrawals, whoever else holds it. The comparison includes held grants, and `--clear-from` counts the claims of the same command. It needs no revision.

**Tests.** `TestConfirmationClaimsHeldGrantThatSavedDiskLacks`, `TestConfirmationClaimsOwnWithdrawalThatAnotherCompanyHolds` and `TestFurtherRestoreClaimsHeldGrantThatSavedDiskLacks` fail without the fix.

**Cost.** No query shows a held grant's permissions or expiry. So one that the disk has gets a hold at the disk's permissions, which may withdraw nothing. If it expires on the disk, it stays held until `--clear`.

**Open.** More held blocks than a namespace can list hide all its grants from the comparison with a running cluster. `TestGrantIsListedForConfirmationBesideTooManyHeldBlocks` shows that for the query, and is expected to fail. No fix was tried.
