# A repeated confirmation brought back cleared holds

**Found by** a model tester (`restore-5`). Each `restore confirm --journal --clear` sent the whole journal again. That restored other cleared holds, and held grants from after the restore.

**Cause.** Only the pending file was consumed by a confirmation. The journals and an earlier cluster's confirmations were not.

**Fix.** `collectChanges` leaves out what the restore has decided, and what `confirmed-withdrawals/` records as stated, cleared or left out. An approval records its journals there too.

**Wrong guess.** Comparing with the approval alone is not enough. It omits entries that are in effect in the source, and such an entry would hold a later, wider grant.

**Test.** `TestConfirmationSendsEachJournaledWithdrawalOnce` fails without the fix. An interrupted confirmation now also continues where it stopped.
