# Transit in the agent

## Problem

A company could not stop Vault while it had ciphertexts, signatures or sops files: all eight transit checks of a model
tester's installation failed. The engine had to change no replicated rule, and show replicas no payload.

## Authorization and audit

| Option | Result |
|---|---|
| The caller reads the key itself, and the agent computes | Any caller could then fetch the key with its own session. Refused |
| `GetPermissions` on the route | Replicas do not log that query, so a call would leave no record |
| **A get of `NAMESPACE/OPERATION/NAME`, beside the engine's get of the key** | Chosen. Replicas answer "not found" only to an authorized reader and log it as a success, so no marker key is needed |

The engine's session is on the agent's own client, so it needs no further connection or trust file. A denial of the
engine is a 503: Vault Agent takes a 403 for its own token's end.

Vault tells `keys/NAME` apart by capability, and puts `rotate` after the name. A grant has only `read` here, and a
prefix covers all below it, so a grant of `keys/` would have allowed rotations. The changing routes therefore have their
own operations: `create`, `rotate` and `config`. `sign/NAME/HASH` keeps its last segment, since a policy can allow one
algorithm alone. Deleting and trimming are left to operators: a `read` on the whole namespace should destroy nothing.

The first version built the resource from the call's KV key, which omits the route's section. Every operation was
authorized by `NAMESPACE/NAME`. The test of an encrypt-only caller found that before it was committed.

## The limit of random nonces

AES-GCM allows 2^32 random nonces per key, and many agents share a key.

| Option | Cost |
|---|---|
| Count in each agent's memory | No bound across agents or restarts |
| Reserve blocks of nonces by compare-and-swap | A write before each agent's first encryption with each key, with conflicts when a fleet restarts; an engine without `write` cannot encrypt at all |
| **Save a sample of 1 in 2^22 encryptions** | Chosen. One write per 4 million encryptions, and no state to lose at a restart. The key rotates at 512 samples; 2^32 encryptions stay below that with a probability under 2^-200 |

A sample that cannot be saved counts in memory. Without that, an engine that may only read would have had no bound.
Convergent keys are not counted: their nonces are not drawn, and a rotation would silently change the ciphertexts that
callers use for lookups.

## Facts from Vault 2.0.1 and its source

- A derived key is HKDF-SHA-256 without a salt, with the context as info. A convergent key derives 32 more bytes, the
  HMAC key of its nonces. A derived Ed25519 key takes all 64 bytes of the private key as HKDF's secret.
- The convergent nonce ignores associated data. One plaintext with two associated data repeats a nonce, which discloses
  GCM's authentication key. Mixing the data into the nonce would still decrypt in Vault, but no longer equal its
  ciphertexts. The agent refuses that encryption.
- `backup/NAME` has all versions, but saves a record in the key, so the import uses `export/`. That omits the versions
  below `min_decryption_version`.
- Only `encrypt` and `decrypt` change the status for a failed item. A batch of signatures spells `publickey`.
- `associated_data` beside `batch_input` is ignored. Applying it would break existing ciphertexts, and ignoring it
  would mislead, so it is refused.

## Throughput

The target was twice Vault's with batches. The first version reached 3.1 to 4.6 times in each of three rounds on two
shared cores, so nothing was tuned; `docs/guide/transit.md` has the rates. CPU time per encrypting call, in µs:

| Items | Vault | Agent | All replicas and issuers |
|---|---|---|---|
| 1 | 1,310 to 1,620 | 130 to 180 | 170 to 200 |
| 100 | 2,280 to 2,530 | 400 to 450 | 210 to 370 |
| 1,000 | 11,080 to 11,470 | 2,390 to 2,640 | 740 to 1,030 |

Most of the gain with small batches is Vault's cost per request. The cluster's share grows with the batch although a
call has two reads at any size. A likely cause, not measured: fewer calls a second share each frame of reads and the
replicas' idle work. A compilation ran beside the first round's single items, which are the lowest figures.
