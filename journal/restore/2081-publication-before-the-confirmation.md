# The return's runbook published keys before the confirmation

**Found by** a model tester (`oper4-2`), against entry 1930. A candidate at a restore replaced its issuer before it confirmed, as the runbook said. `publish-keys` failed as invalid, and advised a repetition, which could not help.

**Cause.** A publication includes the recovery key, whose certificate precedes the restore and is not admitted until the confirmation. The runbook's order ignored that.

**Fix.** The runbooks confirm between the restart and `publish-keys`, and `restore.md` covers a candidate. The refusal names `restore confirm`.
The replaced CA is not admitted in between, unless the root names it.

**Not changed.** The cluster still refuses the publication, so the tester's script, which follows the earlier order, still reports it. Its control follows the new order.

**Test.** `TestRefusedPublicationIsAttributedOnlyToMissingConfirmation` covers the message's condition.

**Cost.** One query after a refused publication.
