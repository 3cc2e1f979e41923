# The gateway as a process

## Problem

A gateway needs a credential that replicas admit and that authorizes nothing else, and it must start while its company's issuers are down (D1).

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who signs its certificate | The root, for 5 years, with one key per gateway | The issuer, with renewals: the issuer reads through the gateway, so each could wait for the other. The price is that a new gateway needs the offline root |
| Its ID | One per company, revoked by fingerprint | A name per gateway. Revoking such an ID would change the execution rules, and a fingerprint needs none |
| Its files | `company create-gateway` writes a directory | Files from `company create`: existing companies would lack them, and all gateways would share one key |
| A trust file of another cluster | Exit, and let the unit restart it | Rebuilding the links in the process, for an event as rare as a restore |

None of the alternatives was built.

## What the first tests found

To prove that a request used a configured gateway, the tests make the replicas unreachable for the host. That exposed two failures of the first router: a host with
one paused and one healthy gateway made no progress for 30 s, and a new process timed out beside two gateways that complete TLS and then drop everything.
Beside two that reorder packets, a put took 7.7 s. The router was rewritten, and `failover_test.go` holds these cases.

The first `make bench-consortium-quick` with 14 gateways (`--fleet-scale 0.03`, 1,000 op/s, on a machine with a load average of 86) had no violation in 60,921 operations.
It cost 54 packets and 14 kB between companies per operation. The direct path cost 43 and 8.1 kB in a run at 500 op/s without faults: at such rates a gateway has nothing to merge.
