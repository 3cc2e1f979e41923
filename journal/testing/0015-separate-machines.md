# Faults on separate machines

## Problem

On one machine, SIGKILL keeps the page cache, and all replicas share one clock and one disk. So the harness could not test `fsync`,
clock skew or the loss of a machine with real processes.

## Design

| Option | Result |
|---|---|
| A coordinator that controls the machines over the network | Not built. It would share the partitions and power losses that it applies |
| Independent processes with a common start time | Chosen. `provision`, `serve` and `run --cluster` exchange no message; `check` merges afterwards |

Process faults first took only indexes, since two machines could resolve `primary` differently. Loading two million keys changes the
view unpredictably, so `primary` is now accepted, and each machine reports whether it applied the fault. The harness cannot count the effects of a fault that
it did not apply, so each generator logs every replica's status four times a second.

## Runs

Separate virtual machines on a tunnelled network: seven replicas with 4 cores each, each with its issuer, and two generators with 8.
Tunnels use the machines' cores and processors differ, so the latencies are no benchmark. Each run was `workloads/separate-machines.json`
on a new cluster: 180 s, 3,000 op/s, 20% writes, 100,000 keys, a 20 s rotation interval and so an allowed skew of 10 s. Faults came from
outside. A power loss killed a machine's processes and dropped its unsynced writes; it did not tear a block. Both generators read back
every key, and the merged histories were checked with a clock error of 100 ms. Each schedule ran once, except the clock skew.

| Run | Checked operations | Writes with an unknown outcome | Violations |
|---|---|---|---|
| Power loss | 803,366 | 2,649 | 0 |
| Partitions | 831,345 | 4,011 | 0 |
| Full disk for 20 s, slow disk | 839,517 | 0 | 0 |
| Full disk for 55 to 60 s, with 50% writes | 759,050 | 14,613 | 0 |
| Clock skew | 765,770 | 2,174 | 0 |
| Clock skew, after the fix below | 821,471 | 571 | 0 |
| Replaced machine | 839,517 | 0 | 0 |

Recovery counts from the restart or the end of the fault, to within about 0.5 s.

| Fault | Observed effect | Recovery |
|---|---|---|
| Power loss on one backup, four times, three of them at random | It stops answering; no request fails | It serves after 2.7 to 3.3 s |
| Power loss on two successive primaries, 15 s | Two view changes; no request fails | They serve after about 7 s, from snapshots |
| Power loss on three | Reads and writes stall | Writes resume 3.9 s after the fifth replica starts |
| Power loss on all seven, four times, once during the start-up | Nothing answers | Writes resume after 1.6 to 4 s |
| Two cut off from the other five, three times, twice one-way | They fall behind; no stall | They catch up in 2 s |
| The primary, a backup and one generator cut off, 12 s | View change in 0.5 s; that generator gets no answer | 1.3 s |
| Three cut off from four, 15 s; then one-way, 7 s | Writes stall. Reads continue, since clients reach all seven | Writes resume after 1.4 s and 0.8 s |
| Two cut off from two others only, 15 s | The status log and the latencies show none | |
| Full disk on the primary, 60 s | Key writes fail; after 23 s it falls behind and is replaced; longest write stall 259 ms | It serves after 4.8 s, from a snapshot |
| Full disk on all seven, 55 s | Writes stall after 19 s, and reads once the signing certificates expire | All serve after 2.9 s; latency is normal after 9 s |
| 20 IOPS on two backups | A synced write takes 0.86 s; they fall behind; no request fails | Under 1 s |
| 100 IOPS and 5 MiB/s on all seven, 25 s | A synced write takes 0.46 s; write p99 of the run is 1.6 s; one view change; no request fails | Under 1 s |
| Clocks at +4 s and -4 s | No error and no view change | |
| The primary's clock at +25 s | O3 rejects its blocks; view change in under 0.5 s; no request fails | It serves in under 0.5 s |
| One clock at +1 h and one at -1 h | K3 rejects both bindings; no request fails | Both are current after 2 s |
| Three clocks at +60 s, 15 s | Reads and writes stall | 19 s before the fix, under 1 s after it |
| The primary's machine destroyed, and replaced after 36 s with only its provisioned credentials | Longest write stall 261 ms; no request fails | C5 ends 2.6 s after the start. It then completed the quorum while two others were down |

## Failures and wrong guesses

- **Certificates from the future.** After three clocks were set back, consensus resumed at once and every replica reported that it
  served, but clients stalled for another 19 s. The first guess, signing keys from the future, was wrong: the counters showed failed TLS
  handshakes. The three replicas had renewed their channel certificates while ahead. Peers still held the previous bindings and asked for
  no renewal until those expired, which takes up to 30 minutes with the default interval. A replica now renews certificates that its own
  clock finds not yet valid. With the same schedule the stall fell from 34 s to 15 s, the length of the fault.
- **A full disk for 20 s stopped no write**, even on all seven machines. Only key files and audit logs failed; the WAL reuses its
  segments. That run says nothing about C6, so the longer one with more writes was added.
- **Loading the keys caused 2 to 6 view changes in every run**, with no fault. The logs show V4 timeouts of about 200 ms while 64
  transactions of up to 256 keys were outstanding.
- **Stopping all of a machine's processes at once** made `serve` report its issuer's exit as unexpected, after the power loss run had
  ended. Signal only `serve`.
- During an outage, waiting reads are retried often: 6.4 million refusals in the 32 s in which no replica could sign.
