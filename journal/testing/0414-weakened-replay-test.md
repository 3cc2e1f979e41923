# The replay test of released WALs no longer checked the export

**Found by** a model tester, by comparison with 508d104.

**Cause.** When exports began to hold locked blocks apart, the test dropped the export's digest and accepted either sequence number.

**Fix.** `TestReleasedWALReplaysToItsResultsAndDigest` requires both sequence numbers, and that the exported file, after its locked block, has the digest that the release recorded. The product passed unchanged.
