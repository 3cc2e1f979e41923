# A test of transit and certificates

A model tester ran `heptad dev` with four replicas, two agents and Vault 2.0.1, and used curl, hvac and Python's
`requests`. It sent 316 pairs of equal requests to both systems, over 17 keys of 9 types, and gave each output to both.

## Bugs

| Bug | Cause | Fix |
|---|---|---|
| Vault's ciphertexts became unreadable during a migration, and no import could repair that | Both systems rotated an imported key when its `auto_rotate_period` ended, so version 2 had two materials. Shown with a key that was aged through Vault's `restore`; without a period it passed | An imported version is rotated 30 days later, and the guide repeats the import before Vault stops |
| One request gave other HMACs than Vault, and Vault's ECDSA signatures did not verify | Vault ignores `hash_algorithm` in `hmac`, and `algorithm` for a signature. It reads both only to verify an HMAC. The agent applied both everywhere | A 400 where the ignored parameter would select the hash |
| A batch encrypted `"plaintext": null` as an empty text, where Vault refuses it | A null field counted as present | It is absent |
| A plaintext of 6,356,972 bytes of base64 was encrypted, and its decryption got 413 | A ciphertext is about 47 bytes longer, and both had the same limit | The inputs of one encryption have at most 6 MiB |

The options for the first bug:

| Option | Cost |
|---|---|
| Tell the operator to end the schedule in Vault | The import copies that setting, so each schedule must be entered again, and forgetting the step loses data |
| Never rotate an imported version on a schedule | A key that nobody rotates by hand stays forever |
| Delay by one more period | No protection for a period of hours |
| **Delay by 30 days** | Chosen. One version lasts longer, once. Two systems that serve a key for 30 days after Vault's rotation, without an import, still diverge; until then, an agent refuses Vault's new ciphertexts as too new |

For the second, ignoring the parameter as Vault does would keep such clients running, but give SHA-256 to a caller that
asked for SHA-512. The refusal names the parameter and Vault's hash.

## What held

- All other ciphertexts, signatures, HMACs and key descriptions agreed in both directions, except the documented
  differences, and Ed25519 with `hash_algorithm=none`, which only the agent accepts.
- Names with another case, a suffix, a slash, dots or escapes reached no other key or operation. Nor did `list`, `write`
  or `put`, a blocked caller, or a deleted namespace of grants. The next call saw each of 30 changes of a grant, and a
  workload's revocation.
- Two agents confirmed 288 rotations with distinct numbers, during two first grants on the key and two paused replicas.
  All 291 ciphertexts decrypted, and none used an earlier version than a confirmed one. Without a quorum, a call got 503
  after 10 s. 100,000 nonces of two agents were distinct.
- The inspected grants from six policies with wildcards, denies, `allowed_parameters` and `min_wrapping_ttl` were not
  wider than the policies. Mounts that overlap the keys' namespace were refused.
- No marked plaintext or stored key appeared in a log, an error or a replica's files.

Single runs, with all processes on two shared cores. The agent's peak memory rose from 85 to 187 MiB.

| Call | Time |
|---|---|
| Encrypt 21 bytes; 1 MiB; 4.4 MiB | 4 ms; 38 ms; 140 ms |
| 10,000 convergent encryptions with distinct contexts | 89 ms |
| 10,000 derived Ed25519 signatures | 1.3 s |
| 3,000 RSA-2048 signatures | 5.7 s |
| Refuse 1.5 million items; 2 million nested arrays | 91 ms; 9 ms |

## Certificates

Both systems got 2,198 equal requests over 14 imported roles. No certificate had a name outside its role's domains, or a
CSR's organization or CA flag. Other roles and routes were refused, a removed grant applied to the next call, and a
certificate verified under Vault's root. Apart from the documented limits, these differences remain:

- With `enforce_hostnames=false` or `cn_validations=disabled`, the agent accepts a common name with an empty label,
  such as `a..corp.example`, and makes no alternative name of it. Vault refuses it.
- The agent classifies a CSR's alternative name by its `@`, and Vault by its type.
- A repeated import that skips a role leaves the earlier copy in use, even if Vault's role is now narrower. The guide
  now says so.

## Leads that were not followed

- A batch runs on one core within `--timeout`, so a full batch of RSA signatures should get 503 after all that work.
- `kv rollback PREFIX --at` does not know transit keys. Afterwards, a rotation would use a version's number again.
- Name constraints of a CA, an expiring CA, and the translation of PKI policies.
- A restore, killed replicas, the new request path, and the limit of nonces at its real size.
- `verify-vault` reports no difference when Vault has a later version of a key; only the import compares versions.
- A repeated import replaces settings that were changed at an agent, such as a raised `min_decryption_version`.
