# Epoch claims as vector clocks

**Problem.** A receipt file or backup supplies its own epoch, and each certificate was checked by itself. A model tester copied three keys 15 s apart, at a rotation
interval of 3 s, and forged both files (triage-3). [871](0871-epoch-chains-and-pruning.md) and [872](0872-epoch-claims-second-attempt.md) are two attempts that did not land.

| Option | Result |
|---|---|
| Require overlapping validity periods | Not built. An outage keeps an expired key in force (K4), so genuine files would fail, and it depends on the companies' clocks |
| A certificate names an epoch's digest, and the file carries the chain from there | Drafted in 7b322d0. It needs two new file fields, a paged query and old epochs in the state. A member that never rotates makes the chain unbounded |
| A certificate holds every member's key state | Built. No file format or query changes, and the size depends only on the member count |

The wrong guess of both attempts was that the verifier needs the chain. A forger can invent every epoch after the latest named one, so the chain proves only that no signer's key
was retired in that epoch. The latest certificate can state this directly.

**Why it holds.** Let key A of a correct member be retired before key B of another is requested. A's own claim fixes its member's version in the file's epoch. B's claim has a higher version
of that member, or the same version without A. So no epoch satisfies both. Versions never decrease in the real chain, and within one version keys are only removed, so a claim that
holds at installation holds until retirement. `TestKeysCertifyCheckpointExactlyIfTheyCoexisted` checks both directions on random rotations and revocations.

| Part of the claim | The keys that it excludes |
|---|---|
| Generations | Replaced keys, and those of a suspended or removed member |
| 4-byte key prefixes | A key revoked within a generation, and a pair that was never installed. Two keys of a correct member collide with probability 2^-32 |
| `AwaitedKey.first_epoch` | A revoked interim key |
| Cluster ID, or the restore plan's digest | Keys from before a restore, which resets the generations |
| The empty claim | The key that only binds channels. It now cannot enter the log either |

INSTALL-KEYS, a genesis record and an interim signature refuse a false claim, or one Byzantine member would invalidate the files that it signs. The interim check is in `ResolveSigningKey`
and not in `IsVotingKey`, because a client can compare a binding with an epoch older than the key's claim.

**What remains.** Certificates of v0.3.0 and earlier have no claim, and their files must still open. The verifier names such signers in a warning. INSTALL-KEYS still accepts a
certificate without a claim, which gains a Byzantine member nothing but that warning.
