# Held reads filled a gateway's window

**Problem.** A gateway's window counts the reads that a member has not answered (F3). A member holds a request for up to 1 s if its minimum sequence is a little ahead, and charges nobody, since it evaluates nothing.
So four requests of 256 reads filled a calm window, in any class, that of revocations included. Turns in the queue do not help while no row leaves the window.

A model tester tried it on `heptad dev`. A modified client of one company sent 90 such requests to each embedded gateway every 7 s, and a host of another company sent 100 gets a second. These are single runs on a busy machine.

| Run | Median | 99th percentile | Slowest |
|---|---|---|---|
| No attacker | 1 ms | 3 ms | 5 ms |
| The attack | 2 ms | 846 ms | 1,055 ms |
| The attack, after the change | 4 ms | 50 ms | 135 ms |

A steady stream of such requests had the same effect, 878 ms against 12 ms without the minimum sequence. Its 90th percentile stayed at 10 ms, probably because the window grows with the time in transit.

**Change.** At a gateway, small requests with a minimum sequence have their own window and queue.

**What remains.** Such requests can still delay each other, which includes the reads of watches, and held bulk requests can delay lists. The general remedy is a share of each window per account. It was not built.

## Leads from reading, which nobody has tried

They need an answer before this path becomes the default.

- Anonymous handshakes can fill `maxStrangersPerLink` for 30 s, and nothing evicts the oldest. That would lock new hosts out of the gateway.
- A gateway's 65,536 slots have no bound per account: 512 connections with 128 writes each, which name only a silent member, hold them for 70 s.
- A write with a false credential skips its signer's request rate, and spends the link's company's 8 MiB a second. The quota of work still applies.
- A host can hold small reads behind its own backlog at the workers, with the same effect as above.
- A distant host's resend after invalid tags competes with its copies, so it may wait for the batch's lifetime of 1 s.

Once, with five sevenths of the gateways' links faulty, a host needed 7.7 s to find a usable gateway. The tester did not read `network/eventloop`, and removed no member under load.
