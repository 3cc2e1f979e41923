# A large value could never be read over a slow link

**Found by** model testers (`stress-1`, and the link's part of `operator-8`). At 10 Mbit/s, a get of 1 MiB downloaded 69 MiB on 110 connections and never finished. Parts of backups and audit logs failed in the same way.

**Cause.** Only a whole message counted as a sign of life, so a working connection was closed after 3.5 s. A late frame asked every member for the result, and expired while the results were arriving.

**Fix.** The transport reports each part of a message. A part ends a connection's silence. A frame is not late while its one source is transferring, for up to 500 ms; then up to f more members are asked, one at a time.
While more than f members owe an answer and one is transferring, the frame neither expires nor is repeated, for up to 2 minutes. A frame that was replaced still takes its answer. The reads of watches follow the same rule,
and the write timeout of a connection now counts progress, with a floor of 16 KiB per 10 s.

**Rejected without a run.** A minimum rate against a trickling liar: a liar can pad a message to 8 MiB, so any rate that a slow link meets lets it hold a read for minutes. Only another member's answer tells the two apart.

**Cost.** A result that needs more than 500 ms crosses the link up to f+1 times. A liar that trickles delays a read by up to 0.6 s, where it was 20 ms.

**Tests.** `TestLargeResultCrossesSlowLinkAtMostFPlusOneTimes` and `TestLiarsThatTrickleBytesDelayReadBriefly` use a simulated link of 2 to 100 Mbit/s. `TestWriteTimeoutSparesSlowReceiverAboveMinimumRate` covers the transport.

**A flaw of the first version.** It also counted members that held a request for a liar's floor as owing an answer, so a second liar that trickled bytes kept the round from moving on
(`TestLiarThatTricklesBytesProlongsNoWaitForFutureFloor`). Only first answers and results count now.
