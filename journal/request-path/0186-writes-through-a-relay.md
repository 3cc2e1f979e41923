# Writes to every replica, or through a relay

With 1,000 hosts a frame holds one write, which costs its host seven sends and seven replies. Reads avoid that with a relay, so we built the same for writes, twice,
on 99e1f98. **Writes still go to every replica.** A relay saves a fifth of the client's CPU time and raises the write capacity with 1,000 hosts by 40 to 80%. It is
slower at a normal load and when the primary fails, and those figures rank first.

## Designs

| Name | Commit | A write |
|---|---|---|
| Direct | 99e1f98 | Goes to every member, and each replies |
| Relay | 72e89d9 | Goes to the host's relay with a ticket per member. The relay forwards it to the primary at once, and to the backups within 1 ms. It returns one proof and q signatures |
| Primary | 904cc14 | The relay is the primary, if that is near. Backups get only the tickets, once per block, and the request in the proposal, so they verify its signature |

A ticket's MAC covers the request's bytes, so W6 holds as on the host's own connection. A member's MAC covers its EXECUTED statement and signature, which makes it
direct (K6); the host verifies q of them. After a refusal, a wrong MAC, or 50 ms plus four mean latencies, the host sends the request directly.

Both are experiments of about 400 lines. They lack a limit on the uses of a ticket, simulated lying relays and a review, and the scripted replicas of the client's
tests do not know the new message, so those tests fail.

## Set-up

Seven replicas, each pinned to one core of an 8-core VM; the generator shares all eight. 40,000 keys, Zipf 0.99, the value sizes of `rivenmoor`, 2,000 sessions. Three
alternating runs on seeds that were not used for tuning; all are listed, and none had a violation. Up to 0.8 cores were stolen, and the VM's speed drifts, so only
columns compare. CPU time is per write and includes its key check. Below saturation a replica's is mostly the fixed cost of blocks.

## Loopback

| 1,000 hosts | Direct | Relay | Primary |
|---|---|---|---|
| 1,000 puts/s: p50, ms | 13, 17, 18 | 16, 24, 19 | 19, 25, 23 |
| p99, ms | 36, 45, 46 | 47, 55, 53 | 50, 64, 56 |
| Replica, µs | 751, 768, 754 | 808, 747, 799 | 762, 730, 749 |
| Client, µs | 983, 993, 1,010 | 823, 793, 800 | 808, 812, 815 |
| Saturation, puts of 64 bytes: op/s | 4,552, 2,956, 3,537 | 4,735, 5,909, 5,043 | 6,897, 6,773, 6,219 |
| Replica, µs | 168, 266, 227 | 170, 136, 161 | 107, 109, 121 |
| Client, µs | 390, 581, 476 | 355, 293, 341 | 262, 266, 301 |
| Packets | 24, 35, 28 | 13, 13, 13 | 10, 9, 10 |
| Saturation, 10 gets per put: 1,000 op/s | 11.9, 12.5, 11.2 | 15.1, 11.6, 14.3 | 13.8, 11.7, 12.7 |
| 400 puts/s, primary paused: longest stall, ms | 120, 111, 132 | 114, 177, 115 | 268, 201, 283 |
| p99, ms | 248, 268, 278 | 342, 323, 365 | 591, 674, 879 |
| Late in those 7 s, % | 8, 10, 8 | 9, 10, 10 | 32, 35, 33 |
| A backup paused: late, % | 3.2, 3.8, 8.5 | 4.4, 4.9, 6.5 | 5.8, 4.8, 6.6 |

| 16 hosts | Direct | Relay | Primary |
|---|---|---|---|
| 1,000 puts/s: p50, ms | 14, 6.3, 5.7 | 14, 15, 7.7 | 15, 17, 5.2 |
| p99, ms | 32, 16, 14 | 33, 39, 24 | 43, 40, 19 |
| Replica, µs | 768, 657, 609 | 823, 815, 697 | 774, 803, 559 |
| Client, µs | 969, 798, 764 | 769, 767, 751 | 789, 799, 550 |
| Saturation, puts of 64 bytes: 1,000 op/s | 18.2, 19.0, 22.2 | 17.7, 19.0, 20.2 | 20.8, 20.3, 20.9 |
| Replica, µs | 48, 44, 38 | 48, 46, 43 | 41, 41, 41 |
| Client, µs | 47, 48, 44 | 50, 45, 41 | 43, 43, 43 |
| Saturation, 10 gets per put: 1,000 op/s | 79, 88, 62 | 90, 60, 50 | 91, 84, 97 |

The VM became faster after the fifth of the nine runs at 1,000 puts/s from 16 hosts, which favours the second figure of Direct.

## A round trip of 50 ms

Two VMs: the hosts and three backups on one, the primary and three backups on the other. Every relay is near its host, which is its best case. 400 puts/s.

| | Direct | Relay | Primary |
|---|---|---|---|
| 1,000 hosts: p50, ms | 165, 165, 165 | 167, 165, 167 | 166, 165, 166 |
| p99, ms | 182, 189, 192 | 191, 187, 189 | 184, 183, 185 |
| Near replica, ms of CPU | 1.66, 1.66, 1.62 | 1.71, 1.66, 1.67 | 1.64, 1.77, 1.70 |
| Client, ms of CPU | 2.09, 2.15, 2.13 | 1.77, 1.71, 1.75 | 1.68, 1.79, 1.81 |
| 16 hosts: p50, ms | 162, 163, 162 | 160, 160, 163 | 160, 169, 163 |
| p99, ms | 179, 176, 180 | 178, 174, 182 | 174, 190, 182 |
| Near replica, ms of CPU | 1.58, 1.66, 1.64 | 1.72, 1.69, 1.68 | 1.70, 1.69, 1.69 |
| Client, ms of CPU | 2.06, 2.08, 2.10 | 1.70, 1.70, 1.70 | 1.63, 1.87, 1.76 |

## Each part by itself

Saturation with puts, in op/s, from single tuning runs with up to 2 stolen cores.

| Relay | What backups get | 1,000 hosts | 16 hosts |
|---|---|---|---|
| None | The request from the host | 2,377 | 15,033 |
| The host's | The request at once | 3,858 | 14,406 |
| The host's | The request within 1 ms | 3,167 | 12,600 |
| The host's | A ticket | 3,450 | 16,220 |
| The primary | The request within 1 ms | 4,240 | 13,897 |
| The primary | A ticket | 5,895, with almost no steal | 14,340 |

## Why

We expected a relay to make replicas cheaper at a normal load, and it does not. A block then holds about one write per relay, so a member exchanges as many
packets with relays as it did with hosts. One common relay does batch them, but backups then never see a request that the primary withholds. They start to time it
only after the host's timeout, which doubles the stall and breaks T1's 150 ms. With 16 hosts frames already share the system calls.

Start from 904cc14 if the write capacity of many hosts comes to matter more than the stall.
