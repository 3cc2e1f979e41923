# Floods and surges through gateways

## A flood of control messages (T13)

No window bounds probes, and a channel's window holds 16,000 short messages. The flood's 896 connections therefore filled the embedded gateway's links, in which other hosts' packets waited.

| Option | Outcome |
|---|---|
| A fixed rate per connection | A correct host can send 35,000 packets a second, and connections are free to create |
| The replica limits a channel's probes | Duplicates and forged records cost the same, and the link is full before the replica sees them |
| Replies with a message earn packets, and the rest share 50,000 a second | Chosen. It passes the replicas' scheduling by identity on to the gateway, which knows no identity |

One run each of `raw-control.many-clients`, with one core per replica, 3,000 op/s and load averages of 60 and 130: get p99 1,145 to 77 ms, put p99 1,105 to 121 ms, view changes 2 to 0, channel moves 2,126 to 31.
The revocation took 182 and 111 ms. Floods of writes still miss T13 with four replicas on one core each. Beside `raw-writes`, V5 replaced correct primaries three times. Beside `large-puts.company`, the revocation took 1.8 s without a view change:
only 6 of the flood's puts completed, and its hosts made 1,209 handshakes. Fragments of 512 writes take turns, and exceed the link's queue. That was not fixed.

## A surge from 1,000 hosts (T12)

With 250 hosts and a generator that had 6 cores, 1.07 times saturation was answered within 500 ms before any change, so the 0.45 of 1001 did not repeat. With 1,000 hosts on an idle machine it was 0.55, and 79% were on time 2 s later.
The shared machine could not compare builds. `TestSurgeOfManyHostsKeepsGoodput` scales the case by 20, and gave 0.49.

One frame from each host takes about 300 ms at any length. A host sent the oldest reads since its last frame, which so took two such cycles. After the surge, every host resumed deferred requests whenever its lane was idle,
which is a closed loop of 1,000 callers.

| Simulator | Reads within 500 ms, per saturation | Reads within 100 ms, 2 s later |
|---|---|---|
| Before | 0.49 | 10% |
| Frames of at least 8, 16 or 32 | 0.07, 0, 0 | |
| Defer the reads for which the frame has no space | 0.83 | 19% |
| Ask n-f members while they report a queue | 0.66 | 32% |
| Both | 0.88 | 26% |
| Both, and a pause of 16 queueing delays before deferred requests resume | 0.89 | 100% |
| The same with a pause of 64, four seeds | 0.66 to 1.01 | 99.7 to 100% |
| And frames of at least 3 (chosen), four seeds | 0.94 to 1.15 | 99.9 to 100% |

The first version of the deferral also deferred a small loop beside a flood, so it now applies only to a session that has missed a frame. The pause applies only after a refusal, so a loop that saturates the cluster is resumed as before.
