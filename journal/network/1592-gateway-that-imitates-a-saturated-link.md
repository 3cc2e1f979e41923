# A gateway could excuse itself with slow probes

**Found by** the simulator, with seeds 2770006397 and 2770003965 of v0.4.0, and known from journal 955. A gateway that reorders packets lost the fragments that overtook
their attachment. Its channels did not even count as failing, and a read or a write waited beyond the bound.

**Cause.** A slow probe through the *current* gateway counted as progress of a long message for up to 16 s. The gateway controls that delay.

**Fix.** Only authenticated fragments are progress. The evidence of a saturated link now comes from the gateway to which the channel would move: its last three
probes must be fast. Each millisecond of their queueing delay beyond 65 ms holds a long message for 256 ms, up to a minute. Probes start after 1.5 s without progress.
The probes of the current gateway are gone. They had also kept the channel from its ping timeout, which `reportTransfers` now does for at most 16 s.

**Tests.** `TestGatewayThatImitatesASaturatedLinkIsLeft` and `TestLongMessageLeavesAReorderingStandby`.

**Failed attempts.** `TestSaturatedSiteLinkCarriesFewCopies` allows 10.5 MB for 8.4 MB of requests.

| Evidence of saturation | Sent |
|---|---|
| The current gateway's probes, as before | 10.3 MB |
| The candidate's fastest probe | 18.9 MB |
| The slower of two probes, with a factor of 64 | 11.1 MB |
| The same with 256, beyond 65 ms | 10.2 to 10.5 MB |
| The slowest of three, started early | 9.1 MB |

The simulated link serves its connections in turn, so a single probe often finds no queue.

**Cost.** A host dials further gateways when a saturated link gives a channel no fragment for 3 s.

**Still possible.** Each Byzantine gateway in a row delays a long message by 3 s, and one that passes a fragment per 3 s is not left, as before.
That is `TestGatewayThatPassesFragmentsSlowlyIsLeft`, which is expected to fail. I ran 300 seeds that have Byzantine gateways, with every value raised to 150 KiB.
Four missed a bound of progress before this change, and six after it, so the change shows no gain there. Of the three that I traced, two had met such gateways in a row or a slow one;
the third, in a large fleet, is not explained.
