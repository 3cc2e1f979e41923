# Access changes failed at every repetition under a low request quota

**Found by** a model tester (client3-25 and 26).

**Symptom.** `access apply` with a new namespace, and `namespace grant` on a prefix, failed however often they were repeated. The first removed no grant, and the second could leave one without its wraps.

**Cause.** The command's own earlier list had exhausted the rate. The list of existing namespaces and the steps of `writeAccessChange` did not wait for it, and a batch of wraps counted the wait in its timeout.

**Fix.** Those steps now run through `runBatchWithinRate`, like their neighbors. A batch of wraps waits before its timeout starts, and is repeated if that ends during a later wait.

**Tests.** `TestCreationOfNamespacesWaitsForRequestRate`, `TestGrantWaitsForRequestRate`, `TestTimeoutOfWrapsExcludesWaitForRequestRate`.

**Cost.** While others keep the rate exhausted, a grant or unblock waits for up to a minute per step, or until its context ends, where it failed at once.
