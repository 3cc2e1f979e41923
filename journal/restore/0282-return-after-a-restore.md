# A company that was out during a restore could not return

**Found by** a model tester (`operator1-14`). Its replica and `company enter` both refused the new genesis file.

**Cause.** Only `restore apply` moved a directory to a new cluster ID, and it needs the plan's member list.

**Fix.** `company enter` accepts a genesis record that descends from the directory's, once the company is a candidate, and archives its data as `apply` does. The company must first bring its servers' data into that
directory, because a server never discards another cluster's data. The script omits that step and still fails; a copy with it passes.

**Cost.** None.

**Test.** `TestRemovedCompanyReturnsToRestoredCluster`.
