# Standbys after an overload, hung gateways and slow links

[2600](2600-the-change-of-the-default.md) lists three cases in which independent requests did worse than streams. All figures are from the simulator.

## A standby of another company

An overload made copies fail, and the host avoided its own company's standby for 10 s or more. A shorter penalty for all would let the rotation return to a Byzantine gateway before it has tried the next ([2420](2420-one-timeout-and-one-budget.md)).
So the penalty stays, but a tenth of it suffices if the original failed too and the current gateway serves the host again. The fleet's test of a killed gateway has its original assertions again.

At first this also released standbys while bulk reads were queued, which doubled the dials of a long overload. And the return is a second dial: when all gateways were late for 1 s, 20 hosts dialed 38 times instead of 19.
A random delay of up to 300 ms before a host's first replacement brought that below 10, but a host whose whole company is silent then took 2.04 s to recover, against a bound of 2 s.
The first copy now gets a fixed 550 ms. That covers the tested delay of 500 ms, and no longer one: above it, every host still dials.

## A hung primary with its embedded gateway

The 742 ms were the timeout of a write with a session proof: 120 + 200 + 400 ms. Those allowances are for the members, but this gateway answered nothing at all.
A host now probes a gateway that has been silent for 150 ms after a small write.

| Timeout of the probe | Longest write |
|---|---|
| No probe | 742 ms |
| That of gets, 120 ms for a host without any | 375 ms |
| 50 ms | 330 ms |

Streams take about 300 ms. A new host waits that long before its second dial.

## Writes behind one slow link

Twenty hosts put four values of 15 KB each, and all gateways share 4 Mbit/s. Seven copies of the 80 writes need 17 s.

| Change | Saved after 24 s | All saved after | Bytes on the link, in writes |
|---|---|---|---|
| A link takes a write only behind 32 KiB, or what it has sent in 100 to 200 ms | 8 | Not within 40 s | 192 by then |
| A write's time for its size doubles with each failed copy | 0 | Not within 60 s | 287 by then |
| Both | 52 | 48 s | 146 |
| **Both, with 16 times that time after the first failed copy** | 68 | 40 s | 101 |
| The same, and a refused write is repeated after 1 to 2 s | 77 | 28 s | 117 |

Neither works alone. A host closed a standby 1 s after its copy, and so discarded the answer to a write that had used the link. Without the bound, no timeout is long enough.
The last row is one more special case, and still misses 25 s, so known issue 120 remains with that bound. Larger writes keep their queue of 4 MiB, because their timeout covers it and a refusal costs another upload.
They also keep their timeout: with the longer one, 100 KiB did not cross a host's link of 8 KiB/s within 100 s. Without it, that takes 99 s and eight uploads, which I did not trace.
