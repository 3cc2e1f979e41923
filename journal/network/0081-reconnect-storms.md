# Reconnect storms, and 100,000 sessions

Single runs on one shared 32-core virtual machine: seven replicas of 3 cores, 1,000 hosts, 40,000 sessions, 10 reads to 1 write, and **30,000 keys**.
Commits are named by their subject lines. The targets are 5 s for all sessions to reconnect and read, and 10 s for a restart of the whole cluster.

## Problem

A session signed each connection's exporter value, so a reconnect took up to 280,000 signatures and as many checks, besides 7,000 handshakes. In the generator,
signing took 5.1 s of CPU, dialing 5.0 s and bindings (with one rotation) 2.3 s. A restarted replica also has to verify every chain: sessions were 60 to 67% of its CPU for
at least 3 s. Each second of that outage adds a backlog that takes about another second to drain.

## Attempts

"On time" is when service has recovered and the late operations have their answers, counted from the reconnect or from the start of the processes. The rows are cumulative, and
other commits landed between them.

| Change | Rate, op/s | Reconnect: on time after | Restart: on time after |
|---|---|---|---|
| "Cache verified chains on each link, and each member's verified issuer" | 20,000 | 3.2 s | Not run |
| "Let sessions sign a host key instead of each connection" | 20,000 | Never late | 4.9 s; 3 suspicions of the primary by V5 |
| "Bound the cores that verify session proofs" | 20,000 | Never late | 4.8 s; none by V5 |
| The same, with the new relay, and 9 generator cores instead of 11 | 33,000 | 2.6 s | 7.5 s; 16 s with 2,000,000 keys |
| "Resume sessions with a token from the replica" | 33,000 | 1.5 s, with read p99 107 ms | 3.5 s; not repeated with 2,000,000 keys |

In the last row all 40,000 sessions had been answered after 1.3 s; the workload needs 1.2 s to ask them all.
`go test -bench OpenSession ./internal/transport` gives 139 µs for a full check and 6 µs for a token.

| Not built | Why |
|---|---|
| TLS resumption | It keeps the key exchange, so it saves one signature and one check per connection |
| Batch verification | 23 to 28 µs per signature instead of 38, and `crypto/x509` cannot use it |
| Taking identities from the log's signer records | Sessions that only read have none |
| Saving the replica's caches to disk | As effective as tokens, but it needs a file format and periodic writes |

## Safety

**Host keys.** A replica accepts a session only if the certificate's key has signed a host key, and that key has signed this connection's exporter
value. Whoever records both signatures cannot sign another exporter value. The host key exists only in the process that holds the session's key.

**Tokens.** A token's MAC covers the identity, the chain, the host key and the member list. The replica still checks the host key's signature and the
expiry, and revocation at each read, so a token grants only what keeping the old connection open did. Its key derives from the enrollment key, whose
theft already makes the member faulty. A resumed identity never enters the cache that execution uses.

## 100,000 sessions

At 33,000 op/s, with one rotation of all keys and one revocation: no error, read p50 1.5 and p99 20 ms, write p50 8.8 and p99 35 ms, at most 2.34 cores and 1,716 MiB
per replica. Then all hosts reconnected: no operation was late, and all sessions had been answered after 3.1 s, of which the workload needs 3.0.

| Memory | Bytes | Benchmark in `internal/transport` |
|---|---|---|
| A session at a replica, with its entries in the caches | 619 | `SessionMemory` |
| A token, which a client keeps per session and replica | 236 | `SessionMemory` |
| An idle connection, both ends and one reader's stack | 28,700 | `IdleConnection` |

## What remains

- A session's first opening still costs each replica a full check. Opening 40,000 new sessions takes about 8 s in the harness's set-up.
- In a reconnect of all hosts the generator's 7,000 handshakes remain, at about 0.7 ms each.
- No run measured established clients during a partial storm. Handshakes get half of a replica's cores and full checks two thirds.
- Once, before these changes, opening sessions stalled for 10 s on all 32 workers. It did not recur in about 40 later runs, and the cause is unknown.
