# The denied write of a member that was not listed yet had no record

A known issue of v0.4.0.

**Cause.** The recorder takes company names from the serving state, which can lag behind the block that adds the signer's member. It counted such a record as dropped.

**Fix.** The record waits in memory until its member is listed. Denied writes use that buffer too, because the consensus loop must not wait for space.

**Test.** `TestDeniedWriteWaitsUntilItsMemberIsListed` replaces a test that expected the loss.

**Cost.** That buffer has no fixed size. The rate of consensus bounds it, and each pass of the encoder empties it of listed members' records.
