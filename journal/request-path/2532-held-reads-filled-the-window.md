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
