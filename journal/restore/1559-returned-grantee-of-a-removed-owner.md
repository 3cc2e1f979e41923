# A returned company regained its grants from a removed owner

**Found by** a model tester (`restfix-11`). org6 was removed in the source. org5 was removed and returned later, and read org6's namespace again after a restore.

**Cause.** The approvals state the end of such a grant as a hold of its owner (entry 1540), and the restore stored no hold of a company that had stayed removed.

**Fix** (`RemovedOwnerHolds`, revision 4). It stores that owner's holds on the grants of the companies that `FindReturns` reports. It still ignores other claims, so that one Byzantine approver cannot close the namespaces.

**Test.** `TestRestoreHoldsGrantOfReturnedCompanyInNamespaceOfRemovedOne` covers both revisions.

**Cost.** If the lists do not prove which company has returned, as after two replacements, valid grants of the removed owner are held too, until it returns and grants them again.

**Open.** Under protocol version 1 the restored state must equal that of v0.4.0. `TestRestoreHoldsGrantOfRemovedOwnerUnderProtocolVersion1` is expected to fail.
