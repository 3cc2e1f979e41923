# Baseline: where the time goes at v0.5.0, at full size

These figures were measured before the redesign of [2401](../request-path/2401-independent-requests.md), at commit 1a3c1904, and came with the project's targets.
They were not measured again. They are the reason for that redesign, and what it is compared with.

One run of the whole fleet on 32 virtual machines with 200 cores (AMD EPYC), with the round trips and loss above: 8 cores per replica, and 4 per busy gateway. It had no fault but one revocation.
The checker found no violation in 13 million operations. CPU times are from `/proc`, and their parts from `perf record -a -g`. The hypervisor withheld 13 to 24 of the cores, and the network is a tunnel on one core of each machine.
**One tunnel carries about 1 Gbit/s, or 80,000 small packets a second in one direction,** and was full at about 50,000 each way.

| Phase, in this order | op/s | Reads on time, all / worst company, % | Read p50 / p90 / p99, ms | Write | A replica, cores |
|---|---|---|---|---|---|
| Only reads, writes and the key that all watch | 18,250 | 99.0 / 94.7 | 50 / 84 / 152 | 169 / 239 / 338 | 1.6 |
| | 54,750 | 98.6 / 93.7 | 49 / 84 / 169 | 163 / 231 / 315 | 2.7 |
| | 73,000 | 85.1 / 68.1 | 60 / 215 / 1,097 | 169 / 274 / 1,176 | 3.6 |
| 1,000,000 watches start | 9,000 | 59.1 / 37.2 | 91; 21% fail | 247; 21% fail | 2.9 |
| With watches and logins | 18,250 | 98.6 / 93.9 | 52 / 91 / 181 | 163 / 231 / 304 | 2.3 |
| | 36,500 | 85.9 / 35.8 | 69 / 208 / 1,499 | 194 / 338 / 1,783 | 3.3 |
| And a revocation | 36,500 | 85.3 / 23.8 | 74 / 231 / 3,692 | 201 / 362 / 4,545 | 3.5 |
| **The target's steady load** | 73,000 | **2.1 / 0.035** | 5,221; 38% fail | 1,722; 20% fail | 4.5 |
| Afterward | 18,250 | 79.3 / 70.9 | 82 / 1,448; 1% fail | 231 / 923; 1% fail | 3.1 |

| At 73,000 op/s | Limit | Only reads and writes | With watches and logins |
|---|---|---|---|
| A replica, cores | 0.5 and 0.75 | 3.6, or 7 times | 4.5, or 6 times |
| All gateways / all hosts, cores | 2 to 3 each | 11 / 38 | 16 / 51 |
| Packets sent per operation | About 5 | 11 | 21 |
| Connections at the first replica, mostly of hosts that moved to its embedded gateway | About 20 | 425 | 5,547 |
| Replicas' machines: computing / sending, with the tunnel / disk / idle / stolen / other, % | | 41 / 10 / 3 / 31 / 7 / 8 | 49 / 16 / 3 / 14 / 9 / 9 |
| Of a replica's cores: evaluation / signatures / MACs and TLS / garbage collection and allocation | | 0.94 / 0.16 / 0.19 / 0.32 | 0.89 / 0.24 / 0.27 / 0.53 |

- **The limit** is a read prototype's 4.4 µs per read, 37 µs per write, 1 ms per block, and about 0.5 ms per login. Watches add about 25,000 reads a second.
- **Set-up,** half / 90% / last of 60 generators: the keys load in 192 / 211 / 228 s, where the tunnels need 40. The hosts then start in 48 / 54 / 55 s. Neither has a long tail.
- **The last ones** were the second company's hosts, whose gateway's machine lost up to 2.4 of its 4 cores to steal. Their machine then sent twice the packets of others, and the standby gateways became busy.
  At the target that spread to the other companies, and the tunnels of the replicas and of the standby gateways took 0.85 to 0.98 of their core. No replica's machine was out of cores.

## Reading

No replica's machine was out of cores, and a third of their time was idle at 73,000 op/s. So the machines mostly coordinated badly: hosts doubled their packets when the cluster slowed,
and moved to other gateways. The remedy is another protocol first, and less work per request second. Signatures are 4 to 5% of a replica's time, so they are not the problem.
