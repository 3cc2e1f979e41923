# A company that missed a restore and was then removed could not return

**Found by** a model tester (`followup-10`). Its replica stayed a candidate: it was not admitted before the confirmation, which only a voter's operator can send.

**Cause.** The exemption for candidates tests `WasVoter`, which the restore had set and no later change cleared.

**Fix.** Under rules revision 4, the addition of a removed company clears it. Doing so at the removal would miss the companies that were removed before the switch. Before the switch, the runbook prescribes `company reissue`, whose CA needs no confirmation.

**Test.** `TestReplicaOfCompanyThatMissedRestoreIsAdmittedAtItsReturn` covers both revisions, and fails without the fix.

**Cost.** Until it confirms, the company's earlier CAs can certify its replica, as for a company that was removed before the restore. They admit no client or issuer.
