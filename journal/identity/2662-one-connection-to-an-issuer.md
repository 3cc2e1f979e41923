# One connection to an issuer

## Problem

In [2403](../performance/2403-independent-requests-at-full-size.md), 20,500 reads failed in a TLS handshake with their issuer, and 26,900 in a call. I found four causes in the code, and each grew with the delay:

1. A connection carried one call. A host opened up to four, and closed the spare ones after 2 s.
2. A call was abandoned by closing its connection. So every timeout, and every call that the second issuer won, cost a handshake later.
3. Each fetch had a signature and a chain, which made three verifications.
4. At its gateway, an issuer took turns as one of 4,000 hosts, although it reads for all of them.

## Decisions

| Choice | Instead of | Why |
|---|---|---|
| Calls have IDs, and 32 run at once on one connection | HTTP/2 or gRPC | The queue notices, tickets and exporter values of the transport stay. A peer of v0.5.0 is the case without IDs, in either direction |
| A login or a signed unwrap opens a session on its connection | A client certificate; a bearer token | A host has many identities. A session's name is bound to the exporter value, so it is useless elsewhere |
| Sessions serve only unwraps | All calls | The other calls are rare, and issue credentials |
| One table of sessions, and a caller signs again after an eviction | A table per connection | One bound on the memory |
| The reads stay one per key | A query for many subjects | The issuer's own lane already sends all waiting reads in one request |
| Only a few logins wait beside other calls, and the rest are refused after 500 ms | A fixed rate | It needs no estimate of the machine. The connections of new hosts still wait in their own queue ([0951](0951-new-hosts.md)), before their handshake |
| Its company's issuers have a share of their own at a gateway | A weight among the hosts | A weight still waits for a round of all hosts |

## Results

CPU time of caller and issuer together, on loopback and without a cluster, in three alternating runs on an overloaded machine (`BenchmarkUnwrapCall`, `BenchmarkLogin`). It includes the start of the process.

| | Before | After |
|---|---|---|
| A fetch, µs; allocations | 618, 616, 648; 236 | 119, 108, 119; 79 |
| A login and its first fetch on a running host, ms | 1.44, 1.50, 1.55 | 1.42, 1.18, 1.25 |
| The same on a new host, ms | 5.3, 4.6, 4.6 | 5.2, 4.6, 4.6 |

By a profile, the issuer's part of a login is 0.6 ms, mostly for the certificate, the JWT and the proof of possession, and its part of a handshake is 0.7 ms. By calculation, org1's part of 4,000 logins a second then takes 1.3 cores.
Replicas already verified a CA once, batched the proofs of a request and resumed sessions. The issuer now verifies its CA once too.

In the gateway's simulated threefold overload, an issuer that asks for a fifth of the capacity had 14 of 100 requests answered within 100 ms. With its own share it has all (`TestF3OwnIssuerIsServedBesideAnOverloadByHosts`).
Which of the four causes mattered most at full size is not known, and no burst of logins was measured.

## A mistake

The first version chose a session by the chain alone. A credential with another workload's chain and the wrong key was then served, if both used one `Caller`. `TestEachCallNeedsItsRoleInThisCompany` found it, but only in some
orders of its map. `client.NewSession` refuses such a pair, so no program could have used it. A caller now also compares the public key.

## Not built

A login's check of its issuer is seven requests, one per member. One request to all would save a gateway 1,800 requests a second at 300 logins, or 2% of its load. A new host would have to wait for a quorum of channels first,
and to fall back to single calls for the others.
