# Variable names, denials and partial quotas

**Variable names.** No list of refused names covers `http_proxy` and every program's own variables. `exec` and
`kv export` now need `--variable`, `--env-prefix` or `--trust-writers`. `--variable` ignores other keys, because refusing
them would let any writer stop the command. Inferring trust from the grants fails, since a former grantee's keys stay.

**`sync`** removes its files when a quorum denies access. An issuer's denial is one server's statement, and a certificate
can expire in an issuer's outage, so neither removes them.

**`proposal quota`.** The CLI cannot fill in the omitted limits, because a company reads only its own quota. Making 0
mean "unchanged" would alter `NewQuotaChange` and pending proposals. So `SetQuota` has one flag per kept limit.

**An expired JWT.** A running `sync` or `kv watch` waits for a new one until 10 minutes after its certificate's expiry.
The first test passed without the fix, because it matched the warning of an early renewal. It now outlasts the certificate.

**Not done.** triage-13 needs a query for the revocations since a sequence number. A cap on waiting logins contradicts
`TestStalledLoginsHoldAtMostQuarterOfConnections`, in which 1,000 healthy logins succeed under a limit of 512 connections.
