# Late reads after a stall

## Problem

No simulator test showed that a watch misses no change when all of a company's gateways and two replicas are Byzantine.
The new test also let the liars withhold replies, and one case was on time again only after 2.007 s, against a target of 2 s.
A survey of 10 gateway lies, 2 reply strategies and 8 seeds exceeded 2 s in 9 of 160 runs, with a maximum of 2.66 s. The
older test had passed because of its seeds.

## Cause

The first guess was the search for a correct gateway, but that ends after 0.75 s. The stalled requests then set each
member's latency to 650 ms, which decays by an eighth per frame. `isFrameDue` took that for a queue and sent one frame
per round trip. With a quorum at 78 ms, some reads then took 155 ms, for a further second or more.

## Options

| Option | Decision |
|---|---|
| Let the latency estimate fall at once | Not tried: it also sets the timeout, which must stay long in a surge |
| Bound the spacing by the median of the members' last samples | Chosen: a real queue shows in both values |

## Result

With dropping gateways and forged replies, recovery fell from 1.70 s to 0.76 s. With 16 seeds, none of 320 runs exceeds
2 s. The maximum is 1.96 s, with forging gateways and withheld replies; its cause is not known.
