# Timeouts of single channels repeated large values on a slow link

**Found by** a model tester (gateway-1), and recorded in journal 1416. At up to 64 KiB/s, a get or put moved 6 to 40 times its value and timed out.

**Causes and fixes.** Traces of the simulator and of the CLI behind `tc tbf` showed five.

| Cause | Fix |
|---|---|
| Each channel expected a fragment per 2 or 3 s, although the long messages take turns | The progress of any incomplete message on the connection counts. A write's limit of 16 s counts from its last acknowledged fragment |
| The ping timeout closed channels, and the silence rule closed connections, whose bytes were queued behind other channels' | Both wait while a transfer runs, for at most 16 s beyond its progress or their own timeout. So do the frames that await such a channel |
| Channels without a transfer moved to other gateways, so that copies competed on several connections | The rule of journal 1592 also holds them, beyond 200 ms of queueing delay |
| A batch of three or four fragments took 4 s, and none counted before its end | A host's connection has one fragment per batch |
| A member that was asked for the result after its history had moved on answered `HISTORY_UNAVAILABLE`. That replaced its statement, so the result that was on its way found no quorum | Such a refusal replaces no statement. R5 lets any one statement of a member count |

**Results** with processes, one run each. All six requests of the tester had failed after 100 s.

| Request | KiB/s | Seconds | Bytes on the link, in values |
|---|---|---|---|
| Get of 100 KiB | 16 | 13 | 2.2 |
| Get of 200 KiB | 16 | 30 | 2.4 |
| Get of 200 KiB | 32 | 24 | 3.9 |
| Get of 1 MiB | 64 | 59 | 3.7 |
| Get of 60 KiB | 8 | 44 | 5.9 |
| Put of 40 KiB | 16 | 20 | 7.8 |
| Put of 200 KiB | 32 | 47 | 7.5 |
| Put of 40 KiB | 8 | 43 | 8.4 |

**Tests.** `TestLargeResultCrossesVerySlowHostLinkInFewCopies`, `TestLargeWriteCrossesVerySlowHostLinkOncePerMember`, `TestHostsBatchHoldsOneFragment` and
`TestR5StatementOutlastsRefusalOfItsRepetition`.

**Wrong guess.** I first credited each fragment to all channels at its arrival. A message that had finished through another gateway then excused a stuck one for 3 s more.

**Cost.** A host handles three times as many batches of a large value; that was not timed. A Byzantine gateway that passes fragments slowly can hold a write
at about 7 KiB/s instead of 14. A Byzantine member's incomplete message postpones the ping timeouts, but not the failovers.
