# The agent's credential files, logins and health

## Links

The agent can read every workload's key, and followed a symbolic link that one workload put in its own directory.

| Option | Verdict |
|---|---|
| Refuse every symbolic link | Rejected: Kubernetes volumes consist of links |
| Resolve the path, check it, then open it | Rejected: a rename between the two steps defeats it |
| One directory per SPIFFE ID | Rejected: after a restart, the first name wins |
| `os.Root` on the subdirectory, and checks on the open descriptor | Chosen, for reads and for the renewal's write |

A link count of 1 does not exclude a hard link: once the victim renews, the attacker's name is the only one, and the old certificate is still
valid. So whoever can write the directory must be able to read the file. A FIFO in place of the file blocked every reload; files are now
opened without blocking.

## JWT logins

Each login goes to the issuer, since a cached verdict would outlive the JWT. A session per login would let a client that logs in for each
request fill the replicas' session tables, so logins of one workload share a session that has at least half the new one's lifetime. Selection
and insertion must agree under one lock, or concurrent first logins evict each other's sessions. At 1,024 workloads a new one gets 429;
eviction would let one tenant end another's tokens.

Means of 100 on a machine at a load average of 50: a login takes 4.7 ms with a small JWT and 7.3 ms with one of 15 KiB. A read with its token
through `--mount` takes 2.0 ms for 100 bytes and 13.4 ms for 1 MiB (`BenchmarkLoginAndMount`).

## Vault Agent with a token file

Vault Agent logs in every second when a token's TTL is 0, unless its only policy is `root`. Reporting `root` would mislead clients and
people, and Vault Agent would then never renew, so its sinks would keep a dead token after a restart. The token reports a renewable minute.

## Health

`sys/health` makes one verified read, reused for a second. A refusal of the certificate counts as healthy, because it takes a quorum. An agent
that serves only logins may hold no credential, and can then only count TLS handshakes; always answering 503 would keep a readiness probe
from ever admitting the first login.

## Parameters

36 JSON values in 21 positions were sent to Vault 2.0.1 and to the agent. Besides a blank `cas`, this found that `null` and `""` did not reset
a setting, that `"010"` meant 10 here and 8 there, that a null in custom metadata erased all of it, and that both ignore the version on a `DELETE`.
The test's rule is that a request has Vault's effect, or gets 400 and changes nothing; six exceptions are listed.
