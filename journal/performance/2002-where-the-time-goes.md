# Where the time goes at full size

Measured at 9ef20781. Nothing was tuned.

**The job** is `workloads/rivenmoor.json`: 2,000,000 keys, 40,000 sessions on 1,000 hosts, 33,000 op/s for 60 s, and a rotation of all keys. No cluster of machines was available, so it ran on one otherwise idle virtual machine
(32 cores of an Intel Xeon, 128 GiB, one disk), on loopback. Each replica shares 3 cores with its gateway, and the hosts have 11. The larger `consortium` needs separate machines, and did not run.

| | Limit | Normal load | Twice that |
|---|---|---|---|
| **Totals** | | | |
| Within 100 ms | 100% | 99.92% | 72.9%, and 376 refusals |
| Cores of all replicas and gateways | 1.3 to 1.7 at the normal load | 15.8, or 9 to 12 times the limit | 19.8 of 21 |
| Cores of the hosts | Not counted | 8.0 | 10.7 of 11 |
| **Requests: median / 90% / 99% / last, ms** | | | |
| Read | 0.1 | 4.2 / 7.1 / 43 / 330 | 57 / 200 / 692 / 4,764 |
| Write | 0.9 | 19 / 34 / 65 / 216 | 77 / 193 / 428 / 3,795 |
| **Set-up, in another run: half / 90% / last, s** | | | |
| Load of the keys, by transactions | Not counted | 16.8 / 30.5 / 33.6 | |
| Sessions and data keys, by hosts | Not counted | 7.3 / 12.4 / 13.4 | |
| **Time of the replicas' cores, %** | | | |
| Computing: signatures | | 13.9 | 18.0 |
| Computing: checkpoints | | 2.5 | 3.5 |
| Computing: garbage collection | | 1.3 | 2.9 |
| Computing: Go's scheduler | | 4.9 | 2.6 |
| Computing: all else, with TLS | | 43.6 | 58.6 |
| Sending and receiving, in the kernel | | 6.8 | 7.0 |
| Disk, in the kernel | | 2.0 | 1.8 |
| Waiting | | 25.0 | 5.7 |
| Of all time, idle with a disk request open | | 2.7 | 0.4 |
| Of all time, withheld by the hypervisor | | 4.7 | 0.0 |
| The busiest replica / the least busy, cores | | 2.27 / 2.22 | 2.85 / 2.80 |
| **Share of all requests / of the slowest 1%, by what any replica did when they were sent** | | | |
| Reads, during a garbage collection | | 28 / **100** | 61 / 79 |
| Reads, during only a checkpoint | | 29 / 0 | 21 / 14 |
| Writes, during a garbage collection | | 28 / 65 | 61 / 51 |
| Writes, during only a checkpoint | | 29 / 28 | 21 / 25 |
| Reads of the ten hottest keys | | 18 / 19 | 18 / 20 |

A first run at the normal load, profiled only in its second half, had 99.98% within 100 ms and a read p99 of 25 ms. The hypervisor withheld 0.1 cores there and 1.0 in the table's run, which also had one view change. No run had a wrong answer.

## Method

`heptad-harness run --replica-cores 3 --history`, with `--rate-scale 2` for the last column. During 30 s of the load, `perf record -a -g -e cpu-clock -F 199` sampled every core, and each sample went to one row by the functions on its stack.
The two rows "of all time" are from `/proc/stat`, and overlap the others. The latencies are those of the history in the same 30 s, from the actual send. A replica counts as collecting, or as writing a checkpoint, if it has two such samples in the 40 ms around the send.
The set-up's times are interpolated between progress lines that are 3 s apart. Its CPU time was not sampled, and no single request was traced.

**The limit** is computed from earlier measurements of the primitives on a Xeon of 2.1 GHz, which I did not repeat. Seven replicas together need 24 to 33 µs for a read from one of many hosts, and 205 to 245 µs for a write with its own signature, without execution or a gateway.
A read's latency is four messages at about 25 µs. A write's is seven messages, two syncs of 87 µs, the request's signature and its check (87 µs), and two rounds of one signature and five checks in a batch (200 µs each).

## What it shows

- **The machines are busy, and evenly so.** No replica is a straggler, the set-up has no tail, and hot keys are no slower. The rest of the waiting is for requests, which arrive on a schedule.
- **No single cost dominates.** By the innermost package of Heptad on the stack, signatures have 14% of the cores' time, the transport 13%, the front end 8%, the state machine 6%, and the gateway's channels (`terminator`, `gatewaynet`, `channel`, `gateway`) 9%. Removing any one leaves the system over 7 times above the limit.
  A request costs a replica 68 µs at the normal load and 43 µs at twice that, with half as many packets per operation. So much of the cost is per message, and 1,000 hosts give little to batch.
- **The tail of reads coincides with garbage collections,** although those take 1.3% of the time. Reads had a p99 of 71 ms during one, and 9 to 12 ms otherwise. That is a correlation in one run.
  A read needs only five of seven replicas, so one slow replica should not delay it. My guess, untested, is that it delays the hosts of its embedded gateway.
- **At twice the load, both the replicas and the hosts are out of CPU,** so this machine cannot tell which would fail first. The cluster still answered 66,025 of 66,031 op/s.

## What stands in the way

Twice the limit needs about a fifth of today's CPU time, which the flat profile puts out of reach of local changes: it needs fewer messages per request. The cheapest next experiment is separate gateways, which would test the guess about the tail.
