# Login with a platform's JWT

## Problem

Each pod or CI job needed a one-time token, and only an operator, who can read every secret, could create one.

## Who may see the JWT

A JWT is a bearer token, and a client with `jwt_file` has no certificate that tells it its company.

| Option | Verdict |
|---|---|
| Accept any member's issuer at `issuer_address` | Rejected. Another company on the network path has a valid issuer certificate. It would replay the JWT at the real issuer |
| Require `company` in `client.toml` | Safe, but `jwt_file` should simply replace `credential_file` |
| Infer the company from the host name | Rejected. Addresses are often IPs or internal names |
| `company` in the trust file that a company distributes, with an override in `client.toml` | Chosen. With neither, the login fails before it connects |

## Keys

`oidc.RemoteKeySet` fetches again for every token that it cannot verify, and keeps a removed key until such a token arrives. So go-oidc does
discovery and the claim checks, and `keyCache` is its `KeySet`.

| Bound on fetches | Verdict |
|---|---|
| One per second, and a token waits for the next | Not built. Every refusal would take up to a second |
| A token bucket: a burst of 5, then one per 5 s, and no waiting | Chosen. Invalid tokens can empty it, but then they refresh the keys every 5 s themselves |

Keys older than a minute are fetched before use. If that fails they serve for a day, and only the outage's first login waits. go-jose
refuses a whole JWK Set for one unknown key type, so keys are decoded one by one.

## Names

`ci/{repository}` must accept `acme/api`, so claims can contain `/`. That opens three collisions.

| Collision | Rule |
|---|---|
| `{a}/{b}` with `x/y`, `z` and with `x`, `y/z`; `{a}-{b}` likewise | A `/` must separate claims, and only the last may contain one |
| `ci/{a}` with `release/api`, beside a rule `ci/release/{a}` | The template with the longer constant prefix owns the name. Refusing such pairs at start would forbid a special case under a general rule |
| One template for two providers | Refused at start. For one provider it is allowed: a claim then has one meaning |

Escaping claims was not built, because grants would have to spell the escapes. So a claim with `:` or `@` yields no name.

## Renewal

A login's certificate has `OU=jwt-login`, and the issuer refuses to renew it. A list of such certificates at the issuer would not be known to a
second one. The same check, `pki.CheckRenewable`, refuses a leaf of an external CA, in the client and at the issuer. The certificate is not cut
to the JWT's expiry: a CI platform's JWT can expire within minutes, and the job's file is never rewritten.

Go's timers stand still while a machine is suspended, so each request also compares the certificate with the wall clock, and a watch that the
expiry has ended resumes from its cursor.

## Cost

`go test ./internal/endtoend/login -run none -bench FleetLogin -benchtime 1x -issuer-cpus 18,19`: 5,000 workloads log in with RS256 and read one secret.
The seven replicas and all clients share 16 other cores of a 32-core machine that was running other tests.

| Version | Load average | Workloads per host | Seconds | Issuer's CPU seconds |
|---|---|---|---|---|
| First | 50 to 80 | 1 | 46.1, 45.4, 28.1 | 20.0, 17.7, 14.8 |
| First | 50 to 80 | 40 | 6.5, 10.2 | 5.0, 6.0 |
| Final | 55 | 1 | 10.7, 11.3, 14.8 | 10.1, 9.4, 7.5 |
| Final | 60 | 1 | 19.6, 20.8, 11.9 | 11.4, 10.9, 9.5 |
| Final | 55 | 40 | 4.2, 3.4, 5.1 | 2.9, 3.3, 3.7 |

The target of 10 s was met with 40 workloads per host, and missed with one. No run had an idle machine.
With one workload per host the simulated clients are the limit, not the issuer: each makes eight TLS handshakes, and together they used 89
CPU seconds in the profiled run. The issuer's profile: login 27% (JWT 10%, certificate 9%), unwrap with its caller's chain 17%, handshake 17%. Verifying the chain that it
had just issued was 14%, so it now remembers its last 4,096 logins. That change was not timed alone, because the load varied by more.

## Files as users save them

A JWT or JWK Set with a byte order mark, in UTF-16 or with CRLF gives the same result. Of 10 and 24 generated variants, none was misread; the
12 rejections were empty files, invalid JSON and altered key types, each with its cause.
