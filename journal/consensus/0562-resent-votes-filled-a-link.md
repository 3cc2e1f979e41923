# Resent votes kept a replica on a slow link from catching up

**Found by** a model tester (`core3-7`), as a remainder of `storage-4`. A replica that had missed 34 MiB in fewer than 256 blocks, behind a downlink of 10 Mbit/s, received 119 MiB in 100 s and stayed behind.

**Causes,** from a count of the messages that it received:

1. After a failed log request, each peer resent up to 256 votes at its own resend interval of 40 ms. They filled the link, so every later request failed too.
2. The first request failed because of block fetches. A log response of the primary looked like an arriving proposal, so the log's catch-up paused, and consensus asked up to six sources for each block.

**Fix.** A peer waits 8 ms per message that it has resent. Once the log has been requested for a lag, its catch-up no longer waits for votes or proposals in transit,
and keeps its blocks while too few members are connected. Without that last rule, the changed timing failed `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne`: a reconnection fetched 116 blocks twice.

| Code | Time | Received |
|---|---|---|
| Before | Over 100 s | 119 MiB |
| The limit on resent votes | 74 s | 87 MiB |
| Both | 32 s | 37 MiB |

One run each. The bytes alone need 29 s.

**Failed attempts.** Two simulator scripts of the tester's steps passed without the fix: with 100 further small blocks the lag was above 64, where the second cause does not apply. Holding a block request back while any member's bytes arrive was rejected, since a liar could then delay each fetch by 10 s.

**Cost.** After a resend of 128 votes, a second one waits a second. Resends of up to five messages are unchanged.

**Tests.** `TestO7ResentVotesAreLimitedInRate`, `TestC1CatchUpFromPrimaryFetchesNoBlockTwice`.
