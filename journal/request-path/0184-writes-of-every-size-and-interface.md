# Writes of every size and interface

v0.1.0 with the new harness against the code of [183](0183-filling-frames-of-writes.md), alternately on 8-core VMs with four replicas of one core. Up to a core was stolen.

| Closed loop of 5 s, op/s | Outstanding | v0.1.0 | New |
|---|---|---|---|
| 8 bytes | 2,048 | 6,911, 7,325, 7,194 | 25,849, 20,374, 20,855 |
| 64 bytes, uniform keys | 2,048 | 7,877, 7,632, 7,967 | 21,145, 19,364, 26,121 |
| 64 bytes, one key | 2,048 | 7,762, 7,035, 7,787 | 21,554, 24,271, 23,408 |
| 4 KiB | 1,024 | 4,525, 4,066, 4,144 | 8,564, 7,690, 7,721 |
| 64 KiB | 256 | 357, 523, 456 | 842, 803, 816 |
| 1 MiB | 32 | 26, 16, 38 | 53, 51, 61 |
| Transactions of 16 keys | 256 | 1,509, 1,316, 1,204 | 2,279, 2,201, 2,206 |
| Agent, puts | 128 | 4,623, 4,406, 4,297 | 6,445, 6,096, 6,406 |
| Agent, gets | 128 | 28,967, 22,364, 24,211 | **22,035, 17,896, 18,944** |
| Agent, gets, seven unpinned replicas | 128 | 20,441, 20,804, 20,661 | 22,141, 22,588, 21,220 |

The rates count answers. The host also refused up to 5% of the puts of 4 KiB and more, where v0.1.0 refused none. Each worker of these loops changes its session with every request, which
probably keeps it from counting as a bulk caller.

Encoding a lone request's body in place came later. It saves a copy that took 1.2 of 2.7 ms per MiB in a microbenchmark; whole runs showed no difference.

## The agent

Its limit of 64 requests per workload ([135](../agent/0135-agent-isolation.md)) is now 256, one frame. The host now bounds the large values in flight, and queues fairly by session. Puts rose from
2,600-3,500 to 5,100-5,500 op/s. The test of a backlog of large reads passes; the peak memory and the neighbour's latency of 135 were not measured again.

Gets did not gain on these machines, so the guess that the limit caused their gap is not confirmed. Four frames of gets, frames of at most 32, and no deferral each changed them by under 7%.
The agent's profile is `net/http` and its system calls. The relay's extra hop is the likeliest cause.

## `kv import`

Seconds, on a new cluster of four unpinned replicas each. It gained nothing, since it already sent up to 256 keys per signature.

| | v0.1.0 | New |
|---|---|---|
| 100,000 values of 8 bytes | 2.13, 1.83, 1.87 | 2.42, 2.40, 1.94 |
| 50,000 of 512 bytes | 1.78, 2.05, 1.50 | 2.05, 1.98, 1.42 |
| 10,000 of 4 KiB | 1.42, 1.63, 1.47 | 1.69, 1.62, 1.49 |
| 100 of 1 MiB | 3.25, 3.88, 3.86 | 4.34, 3.78, 3.59 |

A first series ran the four imports on one cluster, and showed gaps of up to 80% in both directions, which new clusters did not confirm.

## Rewriting every key

`bench-rewrite` at 200,000 keys, 200 hosts and 6,000 reads/s had no violation in 15 runs. It saved 7,400 to 15,300 keys a second, and 92.6 to 99.94% of the reads
were on time; only one run reached 99.9%. The replicas' single cores were full. Three builds differed less than the machines did, so an apparent regression between them was not confirmed.
