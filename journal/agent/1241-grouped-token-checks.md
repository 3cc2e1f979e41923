# Agents' polls exhausted a low request quota

**Problem** (`triage-13`). After a revocation, each of eight agents made one read for each of its 16 idle tokens, at a quota of 10 requests per second.

| Option | Result |
|---|---|
| A query for the revocations since a sequence number | Not built. It needs a new index in the state, and shows every workload its company's revocations |
| Ignore revocations of IDs | Not built. The revocation of a certificate would cause the same load |
| **Fill each admission query with the fingerprints of several tokens** | Chosen. A query holds 10, and tokens share their CAs |

A group with a revoked certificate is checked again token by token, which costs one more read per group than before. A group has one role, because a cutoff covers one.
A poll with nothing to check no longer reads the quota, which halves an idle agent's reads.

**Result.** In one run each, 32 of 77 gets returned 429 before, and 0 of 75 after. The two changes were measured only together.
By count, 100 tokens with one fingerprint each take 10 queries instead of 100 (`TestPollChecksShortLineagesTogether`).

**Limit.** Tokens that have outlasted ten certificates fill their queries already, and gain nothing. Enough agents with such tokens still exhaust a low quota.

**Waiting logins** ([443](0443-forged-claims-filled-login-queues.md)) were reviewed again, and nothing was built. A cap would fail the correct logins beyond it.
