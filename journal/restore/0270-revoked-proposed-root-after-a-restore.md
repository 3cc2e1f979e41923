# A restore brought back a thief's revocation of the new root

**Found by** a model tester (`operator1-5`). The backup was taken between the thief's revocation of a proposed root and the decision that deletes it. After the restore the company was locked out, and with q approvers nothing committed.

**Cause.** The restore replaced the root without the decision's other effect.

**Fix.** It deletes the source's revocations of a new root and of its wrapping keys' certificates. An approver's disk from the same interval would have listed them again, so an approval omits the fingerprints that a company revoked under a replaced root.

**Cost.** None.

**Test.** `TestRestoreKeepsNewRootThatThiefRevoked`.
