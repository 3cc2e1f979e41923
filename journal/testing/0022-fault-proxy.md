# The fault proxy

## Problem

P3 and P5 must hold against an attacker on the network who also has the keys of f members and every retired key. A proxy that only
changes bytes proves nothing about that: TLS ends the connection at the first changed record, and no protocol rule ever runs.

## Which links pass through it

A dial address is fixed when a process starts, but a target such as `backup` is known only when its fault fires.

| Option | Result |
|---|---|
| Every link | 1,000 hosts and 7 replicas need 14,000 sockets in the proxy, and every read pays for two more hops. Not built |
| Restart or reconfigure a process when the fault fires | That is a fault of its own, or a switch in the product. Not built |
| The peer links of every possible target, and only the hosts that a fault names | Chosen. At most 42 peer links and 100 hosts: under 3,000 file descriptors |

A workload without these faults has no proxy. With a role as the target, all peer links are copied for the whole run. That cost was not
measured by itself.

## How it reaches the protocol

The proxy cannot sit between a Byzantine member and a correct one, because the first verifies the second's channel certificate. So it
replaces the member toward each target: a twin, with channel keys from that member's issuer. It reads what the target sends to that member
and answers it. The real replica still serves the other members, so it can rotate its keys and complete their quorum.

It copies every signing key from the data directories, but uses a correct member's only after a verified read shows a later epoch
without it. Otherwise a run could fail outside the fault model.

Stale answers come from an eclipsed replica itself. Invented ones would differ from that replica's in the last change, and the second
stage would offer the client two pairs of replies instead of four that match.

## Two twins cannot offer a block

A replica requests blocks only when f+1 members state that they are ahead. One that hears only two twins never asks, so the confirmation
check of K6 would never run, and removing it would go unnoticed. An eclipse therefore has a second part: once the proxy can sign a valid
certificate, the targets also hear one correct member, which does not hear them. They then ask a twin, get a forged block with five valid
signatures and two confirmations, and reject it.

With the confirmation check removed from `advanceConfirmation`, both stages of `TestEclipseGivesNoStaleOrForgedAnswer` fail within 1.5 s:
the target states that it executed the forged block.

## Failures and wrong guesses

No run found a wrong answer or a defect in the product.

| Observation | Cause | Change |
|---|---|---|
| A primary that receives nothing was deposed under V5, and the test expected V4 | The expectation was wrong: its proposals still arrive, so a forwarded request can time out first | That test requires a view change under either rule. A second one cuts what the primary sends, and requires V4 |
| The first eclipse forged no write reply | A put first confirms its data key by a read (S4), which never completes | The test sends a delete |
| The client had no count for most of its rejections | An error named the unreachable members, but not how many replies matched | It counts unconfirmed reads, untrusted servers and invalid bindings, and the error gives the number of matching replies |
| The rotation storm at 1,650 op/s stalled writes for 9 s, with 9 view changes and no violation | Probably CPU starvation: the load average was 150 on 32 cores, and the generator lagged by 1.7 s | None. The run below, at four times the rate and a high CPU priority, did not show it |

## Measurements

One run each, reduced to 6,600 op/s (`--rate-scale 0.2`), 20,000 keys, 1,400 sessions and 100 hosts. The 32 cores were shared, at a load
average of 43 to 87; the runs had a high CPU priority and no pinned cores.

| | `rotation-storm` | `eclipse` |
|---|---|---|
| Violations | 0 | 0 |
| Requests, errors | 297,225, 0 | 297,225, 3,691, all in the company of the ten eclipsed hosts |
| Epochs, view changes | 50, 0 | 7, 0 |
| Read p50, p99 | 1.25 ms, 7.8 ms | 1.15 ms, an error |
| Write p50, p99 | 12.1 ms, 42.6 ms | 10.1 ms, an error |
| Longest write stall | 67 ms | 65 ms |
| Offered | 21,808 votes under an old key, 22,162 under the new one, 22,406 relayed | 18 forged blocks with a valid certificate, 63,143 stale and 31,650 forged answers |
| Rejected by replicas | K5 21,947, K6 22,406, K3 1,115 | K6 18, K3 348 |
| Rejected by clients | | 36,766 unconfirmed reads, 2,276 inactive keys, 647 bindings, 1,687 servers |

Each of the 20 rotations of all seven keys took 44 to 213 ms. No read that was due more than a second after the end of an eclipse was late.

## Review of the changed tests

A second model, which wrote neither the tests nor the changes, checked them. The earlier versions were never committed, so the comparison is
with the table of failures above.

| Change | Verdict |
|---|---|
| The inbound partition accepts a suspicion under V4 or V5 | As strict. The protocol allows either, the test still requires a view change and no error, and the outbound and two-way partitions require V4 |
| The eclipse test sends a delete | Stricter. The put was never sent, so no forged write reply reached the client |
| The rotation storm was run again with a high CPU priority | No test or limit changed. The stall of 9 s has a probable cause only, and stays recorded above |
