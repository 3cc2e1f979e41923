# New values were still encrypted to a removed company

**Found by** a model tester (`triage-10`). The owner was always a recipient of its namespaces.

| Option | Verdict |
|---|---|
| Make its namespaces read-only | It breaks the documented use by grantees |
| Rewrite each namespace's recipients at a removal and a return | The work grows with the namespaces |
| Filter the recipients by a flag in the company's record | Chosen. The member list would not do, because a read of an earlier state sees the latest list |

**Cost.** Such a data key has no recovery wrap. A returning owner needs a grantee's `rewrap`, which may now add that wrap.

**Test.** `TestRemovedOwnerIsNoRecipient`.
