# Execution rules revision 2

**Problem.** About twenty bugs needed other results or records from execution, and the logs of 6d4d89d and 508d104 had to replay to their own digests.

**Design.** A block names its revision, and backups prepare only revision 2. The first such block runs one upgrade step: it removes oversized change records (231) and grants that
outlived a removal (235), registers known signers (243), and forgets signer records that lack a fingerprint (238). It scans the change log, the namespaces and the signers, and no keys.
An executor without a block keeps revision 1, so genesis and earlier restore plans keep their digests.

**Cost.** The wire version is 3, so all replicas and clients upgrade together. A crafted request in an earlier block that already used one of the new field numbers would decode differently now; no released client sent any.

**Tests.** `testdata/released-2` was written by a build of 508d104: 69 blocks after the checkpoint, with the operations whose rules changed and the records that the bugs left behind.
`TestLogOfRevision1WithClockStepsReplaysToItsDigests` replays 120 random blocks with clock steps that the same commit executed, and compares the digest after each. 4,000 such blocks also matched once.
`TestO3ProposalWithEarlierRulesIsNotCommitted` and `TestPeerOfReleasedProtocolVersionGetsVersionError` cover the switch. With revision 1 forced, the tests of the execution rules in 231 to 244 fail.
