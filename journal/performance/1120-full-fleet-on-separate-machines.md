# The full local fleet on separate machines

## Question

One 32-core machine is full at a fifth of `consortium-local`, and there most CPU time goes to wake-ups that a higher load would share. So it cannot show whether the servers carry the whole fleet:
what do a replica, the largest company's gateway and its issuer use at 33,000 op/s, and which of them is the limit? The smallest cluster that answers it has one machine per company and site, and enough generators: 27 machines with 178 cores.

## First run

The machines are virtual, with 8 cores at most. Their network is a tunnel that runs on one of those cores, with packets of up to 60,000 bytes. The commit was b7f5fc07.

- **Loading the keys collapsed.** 129 generators had 1,032 transactions of 300 kB outstanding. After 80 s they had loaded a fifth, with 77 view changes, while org1's machine moved 1 Gbit/s each way.
  Full queues refused the requests, hosts sent them again to all members, and backups forwarded whole bodies. With 129 transactions of 64 kB the same 1 GB took 50 s, so the harness now loads that way.
- **The load itself saturated the tunnels**, at 57,000 to 75,000 packets a second each way on a server's machine, and at about 200 Mbit/s. A replica used 3 cores and a gateway 0.2 to 0.4. A quarter of org3's gets were late from the first second.
  Hosts then spread over the embedded gateways, one replica had 4,773 connections, and the cluster did not recover. I ended the run after 90 s.

Wrong guess: that a gateway's two processors would be the limit.

## Second question

1122 removes about a third of the packets at a low rate, and should remove more at this one. Does the same cluster now carry the load, if org1's first gateway has a machine of its own?

No. At the full rate the tunnels saturated again within seconds. On a ramp from 3,000 op/s, with 5 to 28% of each machine's time stolen, org1's reads were on time up to about 14,000 op/s except after a broadcast or a revocation.
There its gateway's tunnel was full, at 43,000 packets a second in and 51,000 out, while the gateway used one core and a replica 2.5. Once hosts moved to other gateways, each request took more packets, and org1 stayed late.

At that rate the gateway sent 4.2 packets for each frame of reads or writes:

| Cause | Packets per frame |
|---|---|
| The quorum of replies | 1 |
| Replies after the quorum. One pause had made every host ask all members for 30 s | 2.0 |
| Updates after the quorum | 0.45 |
| Echoes without a reply | 0.3 |
| Resumption tokens, watch statuses, handshakes and second rounds | 0.35 |
| Hints | 0.1 |

The second and fifth rows have been reduced since, without another run. The three runs used 54 core-hours. None had faults from outside, and none reached the check of its history.

Next to try: the gateway holds everything after the quorum until the host's next packet, unless the host asks for it, and the router times only the echoes that an open request needs. That would leave about 1.3 packets per frame.

## The collapse of the load, on one machine

1,000 transactions of 300 kB at once, over links of 500 Mbit/s, with the new backpressure rule: 500 MB took 35 s, where org1's link needs 19, with 6 view changes. In the simulator, backups forward 9.3 MB of a backlog of 12 MB
to a primary that has every body. Forwarding a digest, with the body only on request, is not built (`TestBacklogOfLargeWritesIsNotForwardedWhole`).

## Faults in quick succession

800 hosts on an idle 32-core machine, with the phases `steady`, `site_loss`, `gray_failures` and `byzantine` five times as fast, so that org1's 320 hosts move within 8 s. Three alternating runs each; none had a violation.

| | fa0a1e48 | 347a6ef0 |
|---|---|---|
| Worst share, % (always org1) | 13.5, 37.3, 45.4 | 40.1, 52.0, 63.1 |
| The same in the last phase | 44.3, 34.4, 32.3 | 2.9, 4.9, 14.2 |
| org7's writes, % | 46.9, 67.4, 77.5 | 86.7, 87.9, 90.8 |
| Errors | 14,162; 7,302; 2,016 | 664; 432; 6 |
| Packets per operation | 47.5, 42.4, 40.1 | 35.8, 35.8, 32.9 |
| Generator lag p99, ms | 318, 486, 513 | 1,499; 1,419; 772 |

Both builds overload the generators here, so the shares say little. The later one gave each generator two processors instead of four, which I have undone; one saved a quarter of their CPU time, for four times the lag.
In a traced run, all hosts of single generator processes were late for seconds while the generators' total CPU time fell. The cause was not found.
