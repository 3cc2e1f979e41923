# Probes and handshakes kept a fleet overloaded

**Found by** model testers and in the runs of journal 1200. After a stall, a fleet stayed overloaded for 30 s to minutes.

**Reproduction.** In the simulator, all packets to replicas pass one queue, in which a handshake's packet costs ten others. Eight hosts use 30% of it, and it stalls for 10 s.
The queue then grew without end: the ping timeout closed every channel after 3.5 s, and the hedged handshakes timed out in the queue that they made.
After a stall of 2 s at 60%, 28 probes per host and second did the same.

**Fix.**

- A channel whose echo is missing stays open for 30 s, unless a short call waits on it. Its replacement would wait in the same queue.
- Probes, repeated dials, handshakes through gateways that have failed, and the fragments that an attachment repeats draw on one token bucket per channel.
  A timely echo refunds a probe, a timely probe makes the path's next one free, a handshake that fails at once is refunded, and one that completes refills the bucket.

One bucket per host would let a Byzantine member starve the other channels. The retries of requests keep their own, which probes must not starve.

| Load, stall | Seconds until reads are on time, before: small and large fleet | After |
|---|---|---|
| 30%, 2 s | 7.7, 4.2 | 5.1, 4.2 |
| 30%, 10 s | Not within 50 | 8.3, 8.2 |
| 60%, 2 s | Not within 51, 22 | 20, 24 |
| 60%, 10 s | Not within 50 | 36, 31 |

These are single seeds. No fleet of processes was measured.

**Tests.** `TestOverloadEndsAfterItsCause` and `TestLastingOverloadCausesBoundedRepairs`. They replace `TestShortOverloadCausesNoDial`, whose goal contradicts G1:
a host that never dials while all its gateways are slow cannot leave Byzantine ones.

**Failed attempts.**

- Keeping channels open without charging attachments was far worse when pings waited in the queue too. Each closed connection repeated all unacknowledged requests.
- Refilling the whole bucket at any timely reply caused relapses: 48 to 58 s at 60%.
- Probes of a crashed member spent the budget, and the channel then returned 10 s late, as regression seed 1900019856 showed. A route that a gateway ends now refills it.
  `TestRefusedHandshakesDoNotDelayTheNextOne` covers the same for handshakes.
- Charging every handshake and failover kept new hosts from passing four Byzantine gateways in time.

**Cost.** After a long overload, a channel can wait 2 s for each probe, and up to 4 s for a handshake or an attachment.

**The fix caused two bugs,** which a model found by reading the diff, and reproduced in the simulator.

- A packet that a host's only gateway had lost was repeated after 33 s instead of 3.5 s. A correct gateway loses one when its queue is full. Now a channel waits that long only while another gateway can be probed,
  so a host with one gateway is not protected from an overload (`TestOnlyGatewayThatLosesPacketDelaysReadBriefly`).
- A large result no longer crossed 8 KiB/s within 100 s, and the fix had dropped that case from its test. Probes beside a running transfer are now outside the budget, and the case is back.

**Still open.** Hosts whose reads are simultaneous can make each other's echoes slow, and one burst of probes then makes reads late again. A late read asks seven members instead of five, so servers at 60% have little capacity to drain their queue (`TestOverloadOfBusyServersEndsWithinSeconds`).
If the pings of gateways wait in the queue too, a stall of 10 s took 41 s at 30%, and did not end within 50 s at 60%, with an earlier setting of the budget.

The changed schedule also let the mutant `any_approver_clears_withdrawal` survive its 16 seeds. That test now runs 48.
