# `access diff` missed interrupted unblocks and grants

**Found by** a model tester and its developer (entries 1473 and 1475).

**Symptom.** An auditor saw no gap after an interrupted unblock, or an interrupted grant beside a blocked grantee. If the company had lost its wrapping key while it was blocked, nor did an operator.

**Cause.** An inner scope's stored recipients ignore the namespace's blocks, so neither change added a recipient, and only that set a flag. A wrap to a lost key looks like a valid one.

**Fix.** Under revision 4, every change that can make a company a recipient leaves a flag until its wraps are saved. A grant sets the scope's flag if blocks covered the company's other grants there.
An unblock cannot write every inner scope, so it marks the namespace, and the list of grants reports that for each scope of which the company is a recipient. The pass over the whole namespace clears it.
That has a field of its own, because `access apply` of v0.4.0 could never clear it. After such a client's unblock, a new one reports the grants once.
An auditor's `diff` also warns of the scopes that it could not search.

**What stays.** Under protocol version 1, the wraps to a lost key and those to a routinely replaced one are the same to the owner: both differ from the one that it computes, and only the grantee's issuer knows which keys it still has.
The digests omit repairs, so reporting every difference would never end. The interrupted unblock itself exits with "repeat it".
An auditor does not see an undeleted value whose copy failed. A flag for that needs a count of such values per scope, which every put, delete, expiry and purge would maintain; it was not tried.

**Tests.** `TestGrantAndUnblockReplaceWrapsToLostKeyInInnerScopes`, `TestInterruptedGrantBesideBlockedGranteeIsReportedAndRepaired`. The model now also interrupts commands after the loss of a key.
`TestUnblockAfterLossOfKeyIsReportedUnderProtocolVersion1` and `TestAuditorFindsValueOfInterruptedUndelete` are expected to fail.

**Cost.** One more write per unblock of another company's identity in a namespace with inner scopes. The list of grants loads the namespace of each listed scope.
