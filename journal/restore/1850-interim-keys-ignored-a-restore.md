# After a restore, a revoked CA certified interim keys

**Found by** a model tester (`oper3-21`). A CA was revoked after the last backup. After the restore, its interim key completed a quorum.

**Cause.** The epoch listed only the revocation table. Admission also applies holds and the root's named CAs, but verifiers of an interim key have only the epoch.

**Fix** (`HeldRevocations`, revision 4). `buildAuthorityLimit` is the one rule for a replica's CAs. Admission evaluates it, and `AwaitedKey` carries it. Holds that cover the replica fill the rest of the revoked list.
For protocol version 1, an approval or confirmation attests a journaled revocation of a CA in `replaced-certificates.json`, so that it is applied and listed.

**Other readers of revocations.** `workload list` showed a held ID as active, and a rebuilding replica trusted a held CA. Both now ask `findRestoreExclusion`.
`selectLatestKey` and `prepareEntry` ignore holds on purpose: a false one would bring back a replaced wrapping key. The rest already used `findRevocation`.

**Rejected.** Listing only holds misses a lost journal. Listing an approver's holds lets one Byzantine approver end its interim keys.

**Tests.** `TestInterimKeyVotesOnlyUnderAuthorityThatRestoreAdmits`, `TestJournaledRevocationOfReplacedAuthorityIsAttested`, `TestWorkloadListShowsHeldRevocationUntilItIsCleared` and `TestHeldAuthorityIsRevokedForRebuildingReplica` fail without the fix.

**Cost.** The bound of an epoch's size doubles. A CA that is named after the barrier needs another barrier, which `restore confirm` sends. Clients of v0.4.0 ignore the limit.

**Open.** Under protocol version 1 the epoch must equal that of v0.4.0, so a CA whose revocation the company does not have still qualifies. `TestUnnamedAuthorityCertifiesNoInterimKeyUnderProtocolVersion1` is expected to fail.
