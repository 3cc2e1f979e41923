# A blocked company kept its grants through its removal

**Found by** a model tester (`identity-1`). After its return the company read and purged the owner's keys, and the owner could not revoke the grant.

**Cause.** The removal visited the namespaces of which the company was a recipient. A company whose grants are all blocked is none.

**Fix.** It visits those with a grant in the company's trust domain. The upgrade finds each company's last removal in the stored member lists, and deletes the grants that precede it, also for a company that has returned.

**Same mistake elsewhere.** A restore uses the same function. No other code selects by recipients to find grants.

**Cost.** None. A restore keeps no earlier member list, so the upgrade misses a company that was removed and returned before a restore.

**Tests.** `TestM9RemovalEndsBlockedGrants`, `TestUpgradeEndsGrantsThatOutlivedRemoval`.
