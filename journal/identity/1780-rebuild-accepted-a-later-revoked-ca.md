# A rebuild accepted a revoked CA that was later than the one in service

**Found by** a model tester, as a limit of [1578](1578-rebuilding-replica-knows-no-revocation.md). It takes a CA that was created, stolen and revoked without ever being in service.

**Cause.** The WAL holds the CA in service, and a rebuild trusted every CA with a later `NotBefore`.

**Fix.** A revoked CA existed at its revocation. So each revocation of a certificate raises the recorded time to the present, and the time never falls. The WAL gets it at once, because such a revocation ends no epoch. A rebuild accepts the CA in service, and those that are valid from a later time.
Revocations of leaves count too, because a stolen operator key can revoke a CA as a leaf first.

**Rejected.** A list of the revoked fingerprints needs a bound, which a stolen operator key can fill.

**Cost.** A root backdates by 30 days. A peer whose company has reissued during this replica's outage, within 30 days after it revoked a certificate, cannot serve the rebuild; f+1 others can. A company's revoked fingerprints are scanned after each block in which it has revoked something.

**Still open.** v0.4.0 recorded no CA in its WAL. A refusal of all peers would make damage cost a disk.

**Tests.** `TestRebuildingReplicaRefusesBindingUnderNewerRevokedAuthority` and `TestRebuildingReplicaRefusesAuthorityRevokedInItsLastEpoch` fail without the fix. `TestRebuildingReplicaRefusesRevokedAuthorityBesideEarlierReleasesWAL` is expected to fail.
