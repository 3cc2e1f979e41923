# Full-size workloads on separate machines

## Problem

The development machine was shared with other work and could not hold 33,000 op/s, so no full-size workload had run at its rate.

## Set-up

Separate virtual machines on a tunnelled network: seven replicas and eight generators, each with 8 AMD EPYC cores. The tunnel runs on
the machine's own cores and takes about 1.4 of a replica's. Under the full load a TCP connection between two replicas took 5 to 16 ms to
open, and the host withheld up to 0.95 cores. The machines' speeds differ. So the latencies are no benchmark of the product.

Each run had a new cluster and ran once; all but the last had 2,000,000 keys, 40,000 sessions and 1,000 hosts. A range is over the generators or the
replicas. Each generator read back what it wrote and 25,000 other keys. The merged histories were checked with a clock error of 100 ms.

## The normal load

33,000 op/s for 60 s with `rotate_all`, as in `workloads/rivenmoor.json`: 1,980,322 requests. The later rows were the first phase of longer runs.

| Version | Errors | Violations | Read p50 / p99 (ms) | Write p50 / p99 (ms) | Replica cores | Resident GB |
|---|---|---|---|---|---|---|
| Relayed reads (8a5cf40) | 0 | 0 | 41-54 / 2,252-2,479 | 123-146 / 2,288-2,542 | 3.5-4.1 | 2.8 |
| Relay batches wait for the previous answer (2591554) | 0 | 0 | 26-34 / 278-293 | 78-92 / 413-441 | 3.2-4.1 | 2.8 |
| Narrow second round, faster machines as replicas (d2636d5 and the snapshot fix below) | 0 | 0 | 19-23 / 265-295 | 52-60 / 271-285 | 3.2-4.2 | 2.7 |

No run met the 100 ms target for p99: in the last, 14% of the reads were late, in bursts whose cause was not found.
The profile of a replica is flat: system calls 17%, lookups in the store 14%, signature checks 10%, execution 8%.

## Rolling restart

The last run above continued for 75 s at 33,000 op/s. Every 10 s another replica waited until it was safe to stop, and got SIGTERM. None of
2,474,010 requests failed. A stop took 0.6 to 0.8 s, and the replica was healthy 1.8 to 5.4 s later. Read p99 was 281-296 ms, write p99
344-370 ms, and the longest write stall 158 ms. The whole run, with its watchers, had 7,202,208 checked operations and no violation.

## Watchers

40,000 watchers met the target of 1 s at 40% of the normal rate. At the full rate these machines were overloaded.

| Version | Rate | Errors | Violations | Delivery p50 / p99 (ms) | Read p99 (ms) | Replica cores |
|---|---|---|---|---|---|---|
| 2591554, for 30 s | 33,000 | 32% timed out | 0 | 25,073 / 47,059 | Timeout | 4.7-5.3 |
| 807c20b, `workloads/watchers.json`, stopped after 50 s | 33,000 | 11% to 21% had timed out | Not checked | | Timeout | 4.6-5.1 |
| d2636d5, for 25 s after 5 s at 3,000 op/s | 13,200 | 0 | 0 | 355 / 641 | 111-128 | 2.5-3.3 |

All three versions scan recent changes in memory, without an iterator on the store. In the second run, watch reads took 0.43 cores of a replica and hints 0.16.

## An equivocating primary

`workloads/equivocating-primary.json` (a886148) had no error, and no violation in 3,935,973 operations. Two successive primaries
equivocated, because two machines each resolved `primary` to their own replica. The log held 124,000 writes past the checkpoint; a
VIEW-CHANGE had at most 514 bytes and a NEW-VIEW 1,044. The longest write stall was 190 ms. Read p99 was 144-206 ms and write p99
172-212 ms. With its checkpoint interval of 340 MB a replica's resident size reached 6.7 to 10.5 GB.

Its first phase is the normal load without a checkpoint. Read p99 was 105-135 ms there, which suggests that checkpoints cause
the bursts of late requests. But this version also added huge pages, and one machine was exchanged.

## Mixed faults

`workloads/rivenmoor-faults.json` (3ddc8e9) ran without its eclipse, which needs the proxy, and with replicas 0 and 1 as the stale and the
silent one. None of 3,960,347 requests failed, every fault had an effect, and 6,333,019 operations had no violation. Read p50 / p99 was
12-16 / 258-349 ms, write p50 / p99 36-44 / 336-403 ms, and the longest write stall 296 ms. Again two successive primaries equivocated.

- The slow primary was not replaced during its 8 s, and nearly every write in that time was late. The cause was not investigated.
- A replica's resident size reached 4.2 to 5.0 GB. Huge pages, the Byzantine wrapper and the faults all differ from the runs with 2.7 GB.

## Machine faults, repeated

The earlier runs with machine faults predate relayed reads, so one combined run repeated them (e604c8f). It was
`workloads/separate-machines.json` for 170 s with 50% writes, from two generators that read back every key. 809,438 operations had no
violation. No read failed; 94 writes had an unknown outcome, all sent in the second in which every machine lost power.

| Fault | Observed effect | Recovery |
|---|---|---|
| Power loss on one backup, twice | No request fails | It is current 3.6 s and 2.8 s after its start |
| Power loss on all seven, 4 s | Writes stall for 8.3 s; one view change | All serve 4.3 s after the start |
| Two cut off one-way from five, 11 s | They fall behind; about half of one second's requests are late | They catch up in 2.4 s |
| Full disk on one backup, 90 s | It reports the full disk after 6 s; no request fails | It is current 3.1 s after space is freed |
| A machine destroyed meanwhile, and replaced after 39 s with only its provisioned credentials | No request fails | C5 ends 4.4 s after the start |
| Power loss on two more, which came late, after the phases | The read-back completes on the other five, including the two above | Not observed |

## Failures and wrong guesses

- The first attempt never started: the script that enabled profiles repeated a configuration key.
- The second missed its start time by 20 s. Loading the keys took 77 s and opening the sessions 15 s. The load caused 20 view changes,
  and one replica installed five snapshots. Later set-ups took 61 to 85 s in all.
- **Overload is metastable.** One run of the normal load collapsed within 15 s and was stopped after 65 s, unchecked, with about 36% of
  its requests timed out. It tried a narrower second round for reads, but two replicas had also been behind since the key load, and their
  machines ran a test loop at half the speed of the others. So the run says nothing about that change. Once reads time out, clients
  send each replica about four times as many, and the tunnel's process reached 85% to 95% of a core. One lagging replica spent 27% of its CPU
  time on retrying held reads; the scan is now cheaper. Later runs used seven machines that had been fast in that test as replicas.
- **Repeated snapshots filled a disk.** In the first rolling restart (18f6101), a replica that lagged during the key load installed eight
  snapshots in 45 s and filled its 8 GiB disk, where the others had used under 3 GiB in earlier runs. It stayed behind, also after its restart, which failed the
  run; no history was saved. The other six restarted in turn, and the one generator that was inspected had no failed request.
  A replica kept three checkpoints pinned, and installed snapshots need share no file. An install now releases the earlier ones. In the next
  run the same machine installed five snapshots and caught up; its disk held 4.9 GiB soon after, and 2.7 GiB at the end.
