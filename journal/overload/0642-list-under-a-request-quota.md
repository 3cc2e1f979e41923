# A long list failed at every run under a request quota

A model tester found it (clients3-2). At 100 requests per second, an idle company's `kv list` of 6,000 keys ended after 3,000 names, and the agent's `LIST` got 429.

**Cause.** The first pages spent the quota, and a refused page ended the list. [475](0475-transfers-under-a-request-quota.md) had covered only exports, imports and recursive deletes.

**Fix.** A page that continues after a name is repeated, until the context ends or for the page's timeout. The lists of namespaces and of workloads had the same mistake, and so had the agent's scan of a company,
at each namespace's first page. A list's very first page still fails at once, so callers that exceed the quota do not pile up.

**Cost.** If other callers exhaust the quota during a list, it reports that one timeout later.

**Test.** `TestListRepeatsLaterPagesThatExceedTheRate`; the three other lists have no test under a quota. The tester's `kv list` takes 2.3 s, and one of 4,500 keys takes 25 s at the lowest quota.
