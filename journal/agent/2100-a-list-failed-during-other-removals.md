# A company's list returned 503 while another identity's grants were removed

**Found by** a model tester (fix8-1), as a regression of entry 2040.

**Symptom.** A namespace had 3,000 key grants to one workload, and another grant on it was added and removed every 0.4 s. An auditor's `SCAN` and another company's operator's `LIST` returned 503 after 12 to 22 s.

**Cause.** Each visible grant was a target, whoever it named. A check read the permissions of all targets, which took seconds, and any removal in the namespace changes the last change of every denial and of the list. So no check was final.

**Fix.** `listGrantedTargets` omits a grant unless it covers the session's ID or names a group of its trust domain.
If a target with a grant that covers the ID is denied a second time, `checkTargets` lists the grants again at once. It ends the search once that grant is known to have been in effect at a denial.

**Why the result is still complete.** Let a key be readable throughout the request.

- `grantMatch.addScope` tries only the ID, its prefixes and the groups of its trust domain, and a session's ID is constant. So an omitted grant never gives access, and the argument of entry 2040 holds for the remaining ones. The scopes around a page's end are targets as before. An owner's operator needs no grant, and the list of namespaces covers it.
- The early end uses the two proofs of entry 2040: the list has not changed since before the denial, or two equal denials enclose the list. In both, the session was denied at an instant at which its own grant was in effect. Only a block, a hold, an unconfirmed restore or a role that can hold no grant does that, and each applies to the whole namespace. So the key is not in that namespace.
- A check that stops early without a proof returns no result. The next one reads again each target whose denial it lacks.

**Not taken.** Reading only the outer denial next to the list: the inner denials would still differ. Comparing each grant's sequence number: the query does not return it.
Omitting other groups' grants: a renewal can change the session's groups during the request.

**Open.** Grants to other groups of the caller's company still cost a read each, and can cause the 503. `TestListIgnoresGrantsOfOtherGroups` is expected to fail.
So can removals during each of eight lists of grants, because a denial around a page's end must hold for a whole list. That case was found by reading.

**Tests.** `TestListIgnoresGrantsOfOtherIdentities` and `TestListOfBlockedIdentitySucceedsDuringOtherRemovals` fail without the fix. The tester's requests return 200 in under 0.1 s, under both protocol versions.

**Cost.** A target with the session's own grant that is denied twice can use one more of the eight checks.
