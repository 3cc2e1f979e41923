# An epoch record above the client's limit

**Found by** a model tester (`quorum-5`). Two companies each revoked 256 CA certificates, and then their own signing keys. Every client refused every replica with
"invalid epoch: 18013 bytes, limit 16384", so nobody could suspend them either.

**Cause.** The client's limit was an estimate that left out the fingerprints of an awaited key: up to 8.7 kB per member.

**Fix.** `wire.MaxEpochBytes` (553 KiB) derives from `MaxMemberCount` and `MaxListedRevocationCount`. `DecodeEpoch`, through which replicas also build each epoch, enforces the count.
The stored state was never wrong, so a locked cluster serves each client as soon as that client is upgraded.

**Clients of v0.4.0** keep their limit. They are served again once the epoch is shorter, for example after upgraded operators have suspended one of the two companies.
Execution could protect them only by listing fewer fingerprints (about 65 per member of 7, and 5 of 64) or a digest that they ignore. Either lets a revoked CA certify a voting key, so execution is unchanged.

**Tests.** `TestLongestEpochRecordKeepsConnection`, `TestReplicaBuildsOnlyEpochsThatHostAccepts`, `TestReceiptFileOfLargestClusterDecodes`, and with v0.4.0's binary `TestReleasedClusterWithLongEpochServesAgain`.

**Cost.** A Byzantine replica can make a host retain four records of 553 KiB, instead of 16 KiB.

**Other limits**, compared by reading, for 64 members:

| Consumer's limit | Producer's longest | Result |
|---|---|---|
| Receipt file, 4 MiB | Request, epoch, signatures, member list and chains in base64: about 5 MB | Fixed: 20 MiB, derived from the request and the reply |
| Write reply, 64 KiB | 1,024 operation results per frame, and a signature of 4 KiB | Fits |
| Replica message, 8 MiB | Status report or checkpoint signature 0.6 MB; epoch query 2 MB; pending approvals 3.2 MB; member list update 5.3 MB | Fits |
| Peer messages | Two certificates of interim signatures; a step with 64 approvals; 2,048 blocks | Fits |
| Issuer request, 192 KiB | 128 tokens or scopes, and a chain | Fits |
| First message on a channel, 64 KiB | One chain or one binding | Fits |
| Trust file, 8 MiB | 64 roots, and one digest per change of members | Fits |
| Manifest in one message: 8 MiB for a backup, 48 MiB for a peer | About 45 bytes and one record key per chunk, without a bound | **Open**; not reproduced |

Audit frames, the longest chunk and the pages of grant and hold lists were not compared.
