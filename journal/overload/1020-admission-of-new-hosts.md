# Admission of logins and new hosts

**Problem.** Of 10,000 simultaneous logins, 9,833 failed within 2 minutes; paced, all succeeded at 165 a second. A login needs nine handshakes within the 10 s for which a connection
without a session lasts, and each server's queue served other hosts first (951). Hosts that start with a certificate collapsed too: over 4,000 of 10,000 failed.

| Option | Outcome |
|---|---|
| Longer timeouts | 951: no failure, at 30% of the paced rate |
| The gateway's switch holds a host's handshake packets | Not built. The host hedges through up to nine gateways meanwhile, and each costs a TLS handshake. If it trusted a "wait", a Byzantine gateway could hold it |
| A queue before TLS, with plaintext notices that extend the host's timeouts | Chosen. Waiting in several queues costs a ClientHello each, so the router's timing stays. The simulator does not run it |

The first server that a host meets holds the queue: the issuer for a login, the gateway otherwise. Neither sees the replicas' load, so `admission.Window` infers it from the duration of its holders.
A fixed size would not do: between sites a login takes about 250 ms without any load.

All runs have 10,000 hosts and all servers on 6 cores that others used too (load averages of 60 to 180), and are single runs.

| Build | Paced, hosts/s | At once, hosts/s | Failures | Handshakes per host and replica |
|---|---|---|---|---|
| Logins, before | 165 | 0.9 | 9,833 | 2.17 |
| A window at the issuer, with a target of 500 ms | 178 | 143 | 0 | 1.16 |
| Certificates, with windows at the gateways | | 145 | 0 | 1.34 |

The final figures are in `docs/performance.md`. Channels also dropped ML-KEM, which took about an eighth of a host's profile; it was not timed by itself.

**Wrong guesses.** I expected hosts with certificates to need no admission, because each replica serves them independently. The first window also grew for abandoned waiters, which end at once.
And a gateway's slot first lasted until the host had a session, so revoked hosts that reconnect would have held all slots. It now ends with the replicas' first records.

**Limit.** Silent dialers from 16 or more addresses can take a window's slots for 2 s each (5 s at an issuer), and so slow new hosts and logins there.

**Data keys.** A host closed its issuer connection after 2 s, so nearly each fetch paid a handshake. It now keeps one. The issuer memoizes decryption by the digest of the wraps, and still reads the cluster's
verdict for each call; those reads already share frames. A call still names one scope.

**Memory (T17), not changed.** Of a replica's 5.8 kB per host, the heap profile attributes about 1.6 kB to the channel and its connection, 1.5 to the session and its account, and 0.6 to the identity. No object exceeds 0.6 kB.
