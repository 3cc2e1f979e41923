# EXECUTED after the decision, or with COMMIT

A replica signs EXECUTED after q COMMITs. Sending it with its own COMMIT would save one message delay. 8266521 does that on eaca67a: it executes a block once its lock is
durable, and holds reads of the affected keys until the decision. It is an upper bound on the gain and is not safe: its statement names no view, and a replica stops if a
locked block is lost, where it would have to roll back its state and checkpoints.

Three alternating runs each, Zipf 0.99, in ms. None had an error or a violation.

| Set-up | Hosts | Write p50, after the decision | With COMMIT | Write p99, after the decision | With COMMIT |
|---|---|---|---|---|---|
| Loopback | 16 | 4.6, 4.6, 4.5 | 4.5, 4.5, 4.7 | 13.3, 14.5, 14.2 | 14.4, 13.9, 14.8 |
| | 1,000 | 4.9, 4.6, 4.5 | 4.3, 4.6, 4.6 | 15.0, 10.1, 13.0 | 15.4, 13.2, 10.3 |
| 50 ms, far primary | 16 | 160, 156, 156 | 159, 160, 155 | 191, 172, 171 | 172, 186, 164 |
| | 1,000 | 160, 161, 162 | 165, 163, 157 | 236, 176, 198 | 179, 193, 165 |
| 50 ms, near primary | 16 | 157, 165, 165 | 120, 106, 116 | 176, 178, 178 | 143, 115, 130 |
| | 1,000 | 160, 170, 179 | 109, 116, 121 | 175, 188, 221 | 123, 132, 140 |

| Set-up | Hosts | Read p99, after the decision | With COMMIT |
|---|---|---|---|
| Loopback | 16 | 6.9, 7.6, 6.3 | 7.1, 6.9, 7.9 |
| | 1,000 | 5.3, 2.4, 4.2 | 5.2, 4.5, 3.6 |
| 50 ms, far primary | 16 | 60, 55, 56 | 56, 60, 55 |
| | 1,000 | 61, 59, 62 | 58, 60, 55 |
| 50 ms, near primary | 16 | 53, 58, 58 | 106, 99, 103 |
| | 1,000 | 56, 61, 72 | 101, 104, 109 |

Loopback is four replicas of two cores at 6,600 op/s for 6 s. At 50 ms, the hosts and three replicas are on one VM and four replicas on another, with 300 gets and 300
puts a second on 10,000 keys; up to 1.4 cores were stolen. One run of eaca67a with 16 hosts and a near primary missed its start time, sent nothing, and was repeated last.

We first ran only the far primary, and almost concluded that there is no gain. There the far replicas receive the last PREPARE and the last COMMIT that they need together.
With a near primary they lock a whole round trip before they decide, so a write gains that round trip, and a read of a hot key waits for it.

**EXECUTED still follows the decision.** On loopback, where T3 is measured, the change gains nothing. On a wide-area network it saves a third of a write's latency for some
positions of the primary, and then doubles read p99, in a store with ten reads per write. It would also need a rollback of executed state.
