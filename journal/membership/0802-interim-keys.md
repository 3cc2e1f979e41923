# A revoked last key ends at once

**Problem.** The revocation of a member's last key was deferred, so that key kept signing receipts, against P3. [241](0241-last-key.md) argued that no fix exists.

**The wrong guess** was its last row: "members would count different keys in one epoch". They may. Quorums count members, and a replica's WAL prevents conflicting votes under any of its keys. Only agreement on whether a *certificate* is valid matters.

**Decision.** The revocation is a barrier that marks the member. It then votes with a key whose certificate names that barrier's digest (M7).

| Question | Option | Result |
|---|---|---|
| Where is the key's chain? | A field in each signed message | Votes, certificates, relayed primary signatures, NEW-VIEW, replies, backups and the WAL all change |
| | Announced once per connection | A relayed lock would verify at some replicas only, which can stall a view change |
| | **After the signature's 64 bytes** | One function verifies it. Three size limits of peer messages grow |
| Is the key synced? | Before it is certified, as proposed | Needs a writable disk, and protects nothing that the WAL does not |
| | **In memory** | A restart needs the issuer anyway (C3) |
| Which CAs may certify it? | Those of the revoked keys | A company that has just replaced its CA gets no key, and genesis keys name no enrollment key |
| | Any whose fingerprint is not revoked | The epoch would list every revoked workload |
| | **The same, without those that the client marks as leaves** | At most 256 are listed. Earlier releases' revocations have no mark, so they count toward that |
| When must the chain be valid? | Now | Replicas would disagree about a lock |
| | At issuance | The holder of an expired CA signs a leaf with an earlier date |
| | **At issuance, and its CA at the barrier's log time** | No clock is involved |

**Found while designing, each now closed.**
- Two revoked interim keys were "never in the log", so they could have been installed. They are refused by their certificates.
- A missing key in force is one way to detect an old disk. A member that awaits keys has none, so it checks that its disk has seen their generation. A Byzantine primary can install and revoke a pair in one block, so the pair is erased only after that check.
- A forgotten vote under an interim key matches no key on the disk. The replica verifies the vote's own chain, and distrusts the barrier.
- If members that await keys counted as keyless, f companies could have prevented every suspension.

**Failed.** The first size limit of a log response allowed the whole encoded certificate, unknown fields included. `TestPaddedRetainedFramesAreRefused` caught it.

**Limits.** A member whose issuers are all down cannot vote once its last key is revoked; before, the revoked key went on voting. `testMinorityRevocations` therefore starts the issuers before it expects a write. Revoking a CA is an ordinary write, which cannot end an epoch, so the client sends the barrier as a second command. Keys that are already in the log under a revoked CA still vote until they are replaced or revoked ([239](0239-signing-keys-of-a-revoked-ca.md)).
