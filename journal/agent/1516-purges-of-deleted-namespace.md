# A subscription lost the purges of a deleted namespace (`followup-4`)

Found by a model tester.

**Symptom.** After `kv purge --recursive` and `namespace delete`, an operator's subscription received 6,000 of 15,000 events and stayed open.

**Cause.** The feed took "namespace not found" for a denial, and dropped the watch with its unread changes.

**Fix.** That answer ends the feed, so the WebSocket closes with 1013, also if a poll has just found the namespace. Only before the subscription's start is it ignored.

**What stays.** A grantee is denied a deleted namespace, and cannot tell that from the removal of its grant. It may no longer read those changes, so its subscription stays open
for its other grants. A namespace that is created and deleted between two polls is never seen; all its keys are purged by then.

**Test.** `testNamespaceDeletionEndsSubscription`, on a cluster, replaces an expected failure that called `handleWatchEnd`.

**Cost.** Each deletion of a namespace makes its owner's operators subscribe again, even if they had missed nothing.
