# Certificates in the agent

## Problem

Vault's PKI mount was the last engine that kept a model tester's installation on Vault. Vault exports no CA key, and the
agent keeps no list of certificates, so it can revoke none.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The intermediate's lifetime | A short one; that of its issuer | That of its issuer. A root that was generated inside Vault is gone once Vault stops, so a short intermediate would end all issuance with nobody to renew it. `not_after` is not bounded by the mount's `max_lease_ttl`, as `ttl` is |
| A role's `max_ttl` | Vault's, often a year; a fixed bound | Vault's, but at most 32 days unless `--max-ttl` is given. The import names each role that it shortens |
| A role's other fields | Ignore them; refuse the role | Refuse it by name. A template or another issuer changes who may obtain what |
| The stored form | A record; the files that operators have | PEM and Vault's JSON. One command checks and saves either, also without Vault |
| `ca/pem` without a token | A read per request; a cache | One read a second per mount. Otherwise anyone who reaches the agent could spend the engine's request quota, which transit shares |
| A leaf that would outlast the CA | Refuse it, as Vault does; shorten it | Shorten it, with a warning. A refusal would begin a whole `ttl` before the CA's expiry |

## Checked against Vault 2.0.1

`TestGuide` sends 25 requests to each of four roles in both systems, and compares the refusals and the certificates'
subjects, names, usages, keys and lifetimes. The agent differs on purpose where a wildcard is part of a label, such as
`db-*.example`, which it refuses. Vault's source also drops an invalid `alt_names` entry without an error; the agent
names it.

`crypto/x509` skips kinds of alternative names that it does not know. The agent counts the CSR's, so that it signs no
certificate that silently lacks one.
