# Safe defaults for logins and certificates

| Problem | Decision | Alternative, and why not |
|---|---|---|
| `report-5`: a half-open HTTP/2 connection kept a removed key valid | Requests to a provider reuse no connection | Pings need traffic between loads, which are a minute apart |
| `triage-9`: an unbound rule admits every account | The issuer refuses it without `allows_any_subject`. Binding only `iss` or `aud` does not count | Refusing only constant workload names misses `ci/{sub}` under a grant to `ci/` |
| A login's `role` was ignored | It selects the rules with that role. A login without one can match any rule | Hiding such rules from a login without a role protects nothing, since the caller chooses the role, and would break clients with `jwt_file` |
| `report-12`: a leaf with `keyCertSign` | The member list refuses it, and `cRLSign`, except in blocks before revision 3 and in checks as of issuance | A check in the parser would change old blocks, approvals and receipts |
| `company reissue` left the previous CA and operator valid | It lists them in `company.json`, and `publish-keys`, which must follow anyway, revokes them | `reissue` is offline, and a revocation before the restart would stop the running replica |

The other outgoing connections were read, not changed. Peers have keepalives, hosts ping while a request waits, an issuer call is repeated on a new connection after 2 s of silence,
and a request of the Vault import has a timeout that ends the import.

A CA whose file is lost cannot be listed, because its fingerprint is unknown. `reissue` says so and names the command. Ending that access by default needs a record in the log
that names the company's only valid issuer CA.
