# Several agents behind one Service

Tokens lived in one agent's memory, so behind a Service of two agents every other connection got 403. A token also stands for a private key,
which the second agent needs in order to open a session.

| Option | Why not |
|---|---|
| Session affinity | It ends with the agent's pod, and fails behind NAT or a proxy |
| Forward to the issuing agent, as Vault's standbys do | Keeps `revoke-self`, but every rollout ends all tokens, and agents must find and authenticate each other |
| Encrypt the JWT into the token, and log in again | The JWT can expire first (External Secrets Operator asks for 10 minutes), and each agent costs a login |
| Store tokens in the cluster | A write per login, and the agent needs an identity and a table |
| **Encrypt the login's key and chain into the token** | Chosen. No shared state and no issuer call. It cannot be renewed or revoked singly, like Vault's batch tokens, which clients know |

Only the last was built. `BenchmarkLogins`, 10,000 workloads and 24 callers, in two runs at load averages of 125 and 213 on 32 cores:

| Tokens | Size | Logins/s | First reads/s | Later reads/s | Heap |
|---|---|---|---|---|---|
| Service, one agent | 31 B | 458; 1,820 | 5,442; 19,291 | 5,976; 19,526 | 63 MiB |
| Batch, read at a second agent | 1,156 B | 762; 2,008 | 2,110; 2,407 | 6,481; 10,121 | 52 MiB in both |

The rates mostly show the machine's load. A batch token's first read pays the session proof that a service token's login pays.

Sessions are a cache with reference counts, so an eviction fails no request. The limit is 12,000 and not 16,384, because a workload with service
tokens usually has two sessions and a connection holds 32,768. Logins of one ID shared a session; with groups in certificates that would have lent
one login another's grants, so the key is now the ID and its groups.
