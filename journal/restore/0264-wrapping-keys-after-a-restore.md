# A restore brought back an obsolete wrapping key

**Found by** a model tester (`operator-2`). A company's root was replaced after the backup, and it did not approve. Its restored wrapping key had a revoked root, so every namespace with a grant to it refused writes.
A key that was replaced after a theft returned without any error.

**Cause.** Wrapping keys came only from the source and from a company's own approval.

**Fix.** An approval lists the published keys that its disk holds and the source lacks. The restore takes each company's latest key that its root has certified, so a liar can neither invent one nor bring one back.
The same order applies to the approver's own `company.json`, which could be older than the source. If no disk knows the key, writers skip that grantee until it publishes one.

**Cost.** New fields in an approval. A plan now states its rules revision, and one of an earlier release yields the digest that it always did: `TestReleasedRestoreYieldsItsDigest` uses files that the second release wrote.

**Tests.** `TestRestoreKeepsReplacedWrappingKey` and `TestRestoreKeepsNewRootThatThiefRevoked`.
