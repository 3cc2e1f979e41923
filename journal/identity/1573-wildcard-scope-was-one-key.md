# A scope with a Vault wildcard was applied as one key

**Found by** a model tester (`user-12`). `access apply --prune` replaced a namespace's grant by one on a key named `cards/*`, and the grantee lost its access.

**Cause.** Those are valid key names, and nothing in the file or the plan shows a scope's kind.

**Fix.** The plan refuses a new grant whose scope has `*`, a segment `+`, or a segment with outer white space. The last also holds for its grantee.

**Rejected.** Refusing in `Parse`, as the expected-failure test assumed: `access export` of a cluster with such a grant would no longer apply. So a grant that the cluster has stays valid,
and `namespace grant`, which prints the kind, creates one.

**Cost.** A key with such a name needs that one command.

**Tests.** `TestScopeWithWildcardIsRefused`, `TestGranteeWithOuterSpaceIsRefused`.
