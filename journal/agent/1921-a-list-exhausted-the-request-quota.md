# A company's list exhausted the request quota

**Found by** a model tester (fix3-24), as a regression of entry 1811.

**Symptom.** Every `LIST` of a company's mount returned 429 for a workload that was blocked in a namespace with 40 granted prefixes, at 500 requests per second.

**Cause.** Each denied target cost a list of grants, which counts as 64 requests. The next read of permissions did not wait for the rate.

**Fix.** `isNamespaceUsable` lists a namespace's grants again only after all its known targets were denied. The read of permissions waits for the rate, and so does a `SCAN`'s read of a granted key.

**Open.** Entry 1811's remaining race is real: a grant that is narrowed before its check and restored before the next list leaves two equal lists and a denial, exactly as a block does. A fix needs a list of grants that is evaluated for the reader in one state. It was not tried.

**Tests.** `TestListOfBlockedIdentityFitsRequestQuota` fails without the fix. `TestListFollowsGrantThatIsReplacedTwice` is expected to fail.

**Cost.** One list of grants per namespace whose targets are all denied. A `SCAN` still makes one per denied target.
