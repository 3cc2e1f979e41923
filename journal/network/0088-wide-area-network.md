# Four sites

## Problem

T10: with four sites (2+2+2+1 replicas), a 50 ms round trip and 0.1% loss each way, read p50 is at most 55 ms, read p99 110 ms and
write p99 200 ms. A write takes 175 ms in the protocol alone. Nothing had run on such a network.

**T10 is met at 2,000 op/s, and for reads at 8,000. It is missed at 33,000, where the transport floor misses it too.** No timeout
was set for any run.

## Set-up

The virtual machines of [89](../performance/0089-separate-machine-runs.md), with clients at all four sites. Their network is a tunnel that runs on their own
cores, and their processors differ in speed by up to a factor of two. The load is that of `rivenmoor` with at most 200,000 keys. Every
figure is one run or one phase of 8 to 25 s, so only large differences mean anything. No run had an error or a violation.
Latencies are p50 / p99 in ms.

## Results

1,000 hosts on eight generators; packets of up to 60,000 bytes.

| op/s | Reads, 4 cores | Writes, 4 cores | Reads, 8 cores | Writes, 8 cores |
|---|---|---|---|---|
| 2,000 | **50.8 / 58** | **182 / 194** | **50.1 / 72** | **178 / 194** |
| 8,000 | **52.2 / 95** | 193 / 212 | **51.0 / 90** | 183 / 206 |
| 16,000 | 55.2 / 114 | 212 / 256 | 52.2 / 112 | 186 / 246 |
| 33,000 | 71 / 169 | 308 / 459 | 56.6 / 188 | 200 / 348 |

The 4-core columns are 4371d2a, and the 8-core ones have the change for lagging members below. Three later runs with 4 cores at
33,000 op/s gave 72 / 170, 74 / 589 and 71 / 380 for reads, and 320 / 489, 343 / 926 and 319 / 520 for writes. The last two had 40,000 sessions instead of 8,000.
The floor, which asks five echo servers, took 50.9 / 111 at 2,000 op/s and 57.6 / 130 at 33,000.

## Where the time goes

| Step of a write | ms |
|---|---|
| The read that confirms the data key (S4) | 50 |
| To the primary; nearly nothing from its own site | 25 |
| Proposal, PREPARE and COMMIT | 75 |
| Replies | 25 |
| Measured beyond those at 2,000 op/s: the wait for the next block, syncs, signatures and the tunnel | 3 to 7 |

So p99 has about 20 ms to spare, and any retransmission on the path exceeds that. Two limits bind under load:

- **Packets.** A direct read of all seven gives each replica 33,000 small requests a second on 1,000 connections. On the slowest
  4-core machine the replica had 1.5 cores, the tunnel 1.45 and the kernel's workers 0.3; the host withheld 0.6, and 1.5% was idle. Even a
  refused TCP connection, which involves no replica, then took 58 to 71 ms at the median. In that replica's profile the client
  connections take 48%, of which the state's lookups are 12%; system calls are 21% of all, and admission 10%.
- **Loss.** With 8 cores the medians stay within 25 ms of the protocol's, and p99 still grows with the rate. The likely cause is that one lost
  packet delays everything behind it on its TCP connection. No run without loss confirmed that.

## Attempts

| Change | Load | Before | After | Kept |
|---|---|---|---|---|
| Read directly from every member ([78](../request-path/0078-read-faults-and-overload.md)) | 2,000 op/s | Reads 66-77 / 176-185 | 50.5 / 56 | Yes |
| "Space blocks by the replicas' load, not by the network's delay", measured as a fixed share of the round trip | 2,000 op/s | Writes 189 / 206 | 184 / 203, for 0.2 more cores | Yes |
| "Relay reads while a wide-area network is congested" | 33,000 op/s | Reads 72 / 170, writes 320 / 489 | 73 / 225, 253 / 354 | No: "Keep wide-area reads direct under load" |
| "Ask one member beyond the quorum on a wide-area network" | 33,000 op/s | The same | 67 / 156, 268 / 363 | No: "Ask every member on a wide-area network again" |
| "Leave a lagging member out of a read's narrow second round" | 33,000 op/s | Reads 74 / 589; 505,000 held reads expired | 71 / 380; 24,000 | Yes |

- The first two rows had 40 hosts and packets of 1,500 bytes. The first row's earlier run also had smaller machines, whose generators lagged
  by up to 34 ms at p99, so it overstates the gain.
- The two reverted changes were measured behind a temporary switch, and the relay also had the longer batch delay of [89](../performance/0089-separate-machine-runs.md).
  Relaying helps writes at the cost of reads, which are ten of eleven requests. Six members need not include the five that survive the loss
  of a site, so that variant first needs a failure detector. It is the most promising next step.
- In the last row's earlier run the slowest replica fell over 1,000 blocks behind. Its replies were among the first five, so each read of a busy key asked
  all members again, and retrying those held reads took 13% of its CPU time. The lag differs from run to run, so part of the gain may be chance.

Not tried: sending the execution signature with COMMIT, which would save 25 ms; a transport without head-of-line blocking.

## Losing the primary's site

Members 0 and 1 fell silent without closing a connection, which leaves exactly a quorum and a dead successor.

| Version | op/s | Longest write stall | Longest read stall | Reads during the loss | Writes during the loss |
|---|---|---|---|---|---|
| b3d1660 with direct reads | 8,000 | 1,448 ms | 5 ms | 58 / 189 | 242 / 1,664 |
| After "Skip a silent successor of the primary, and verify a write's proof once" | 33,000 | 1,908 ms | 3 ms | 82 / 429 | 436 / 2,171 |

In the first run each dead member got a timeout of its own. In the second, view 2 began 31 ms after view 1, and the first timeout was nearly all
of the stall. The measured latency is higher under load, and 3,000 writes a second soon fill a block, for which V4 adds a second base timeout.
Both replicas returned through a snapshot without a failed request.

With relayed reads, an earlier loss of the primary's site had read p99 at 3 s for two seconds.

## Wrong guesses

- That direct reads of seven members would collapse at the full rate. Their median added less to the round trip than relayed reads take on the same
  machines without any distance.
- That generators with one core would do at 500 op/s each. Their lag was larger than the effects to be measured.
