# Idle subscriptions scanned every scope (`soak-4`)

Found by a model tester. 1533 has the symptom, the cause and the rejected options.

**Fix.** Under revision 4, table `G` maps a principal, and a foreign grantee's trust domain, to the scopes with such a grant. `saveNamespace` and the deletion of a scope keep it,
so restores and removals of companies do too. A reader that may not see everything merges the entries of its ID, prefixes and groups, or of its trust domain if it is an auditor.
After the switch, a scan of 12,000 units per block indexes the earlier grants, and queries scan as before until it ends. `listNamespaces` now also charges the bytes that it scans to its frame.

**R4.** A grant that comes and goes leaves no entry, so a list also observes the owner's last removal of an entry, and the block that completed the index.

**Rejected.** An index in memory, like that of changes: each start would decode every scope, and pinned states would need its removed entries.

**Tests.** `TestListOfOwnGrantsScansNoOtherScopes`, `TestGranteeIndexCoversChangesDuringItsConstruction`, `TestGranteeIndexIsChargedAndRefunded`, `TestRandomGrantsAreListedAsByScan`.

**Cost.** Each grant takes 4 × (64 + its principal's and scope's bytes) more of the quota, and each foreign company of a scope about as much. The switch can take a company above its quota.

**Still open.** Protocol version 1 must give v0.4.0's pages. An owner's operators still scan their own company. A grantee pays for each grant to it, which it cannot decline
(`TestUnsolicitedGrantsDoNotLengthenListOfNamespaces`); a subscription would need a filter by company, which is a new feature.
