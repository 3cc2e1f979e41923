# Reads under faults, under overload and across sites

## Faults

A host makes about 30 reads a second, too few to learn quickly which member is slow or wrong. A relay makes 4,700. So the relay has tickets
for every member and works around the bad ones itself ([76](0076-cheaper-relayed-reads.md)); a host only has to avoid a bad relay.

The workload packs the faults of `rivenmoor-faults` into 24 s at 33,000 op/s, with 100,000 keys and 1,000 hosts: two rotations of all keys, a
paused primary, a stale and a silent member together, and a kill. The first four runs also have an eclipse, whose proxy carries all traffic
and doubles the latency, so only rows of one group compare. Each is a single run on a shared machine, with no error and no violation.

| After | Proxy | Late reads of 719,681 | Read p99.9 | Longest read stall |
|---|---|---|---|---|
| "Let the relay choose, hedge and align the members of a read" | Yes | 32,987 | 341 ms | 25 ms |
| "Keep reads relayed through an epoch change and around a bad relay", announced bindings and three more processors | Yes | 10,982 | 431 ms | 7 ms |
| "Bound the wait for a silent relay, and hedge only to healthy members" | Yes | 9,960 | 178 ms | 8 ms |
| The last change below | Yes | 1,812 | 155 ms | 9 ms |
| "Blame a spare member for a wrong answer too" | No | 61 | 41 ms | 6 ms |
| "Keep reads independent of a lagging or silent member" | No | 2 | 27 ms | 3 ms |

Without the proxy, 99.95% of all operations were on time, and the late writes are those of the paused primary. With it, 99.63% were. The late
reads then cluster in the rotation that coincides with two faulty members, and the generator, which has 9 cores, lags.

What the runs showed:

- Every read in progress at an epoch change fell back to six direct requests, which the generator cannot send at that rate. Now held reads keep
  their tickets, a relay still replies for the epoch that has just ended, and a client relays a read again if its answers span two epochs.
- A first penalty of 20 ms for a relay was shorter than the gap between a host's reads. It is now 640 ms.
- A relay's timeout grew with the load, so a silent relay cost up to 800 ms just when the others were slow. It is now at most 40 ms for the
  reads that may hedge. Their budget bounds the extra load.
- A member that lies only about busy keys earned its penalty back with each quiet key. Failures now expire by time.
- A lagging relay was asked again for the value, and held the read. A quorum of digests now gets the value from one of its own members.

A stale member still gave 36,000 false answers in 4 s, and 71,000 with the proxy. With two members out, no healthy spare is left, so every read that takes 2 ms also asks
it. That is the likely cause, and was not confirmed.

## Overload

A refusal in a replica saves little: reading the request and writing the reply are most of a relayed read's cost there. So the client
sheds load. Once more than 256 reads are in progress and all have been slow for 250 ms, it admits only as many as complete in 20 ms plus three
round trips, plus a constant that makes the hosts' shares converge. The queues stay short, no timeout fires, and nothing is sent twice.

With three cores per replica, the generator saturates first and no read is refused. So these runs gave each replica **one** core. They have
16 hosts, ten reads per write, and 120,000 op/s offered for 4 s after 60,000 op/s, which the cluster still served in full.

| Constant | Goodput | Within 100 ms | Time to a refusal, p99 | Shares of the companies | View changes | Errors in the next 3 s, at 20,000 op/s |
|---|---|---|---|---|---|---|
| **256** | 69,400 op/s | 47,400 op/s | 3.1 ms | 9,200 to 12,100 op/s | 0 | 2,004 |
| 32 | 45,400 op/s | 36,900 op/s | 0.7 ms | 5,600 to 8,300 op/s | 0 | 169 |

The smaller constant recovers sooner, but starves the batches that make a busy replica efficient. With 256, admitted reads take over 100 ms at
the median and writes 700 ms, and the errors end within the first second after the load falls.

The limit does nothing for 1,000 hosts with few reads each. There only the hedge budget and the adaptive timeouts prevent amplification.

## Wide-area networks

With 50 ms between four sites and 0.1% loss, relayed reads took 66-77 ms at p50 and 176-185 ms at p99, on separate machines at 2,000 op/s. One lost
packet between two replicas delays every read behind it. Direct reads of five members took 116-138 ms at p99, because a loss on a sparse
connection costs a retransmission timeout. So when a quorum's shortest round trip exceeds 10 ms, the client asks all members directly, and the
nearest for the value. It uses the minimum per connection, so that overload on a local network does not look the same.

| Rate, op/s | Read p50 / p99 | In round trips |
|---|---|---|
| 2,000 | 50.8 / 58 ms | 1.02 / 1.2 |
| 8,000 | 52 / 95 ms | 1.04 / 1.9 |
| 16,000 | 55 / 114 ms | 1.10 / 2.3 |
| 33,000 | 71 / 169 ms | 1.42 / 3.4; the machines were saturated by packets |
