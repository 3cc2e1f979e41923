# Open: a very slow link carries too many copies of a large value

**Found by** a model tester (gateway-1). At up to 64 KiB/s, a get or put transferred 6 to 40 times its value, and timed out.

**Likely cause.** Each channel expects a fragment within 2 or 3 s, although all share one link. Failovers and new handshakes then repeat the message.

No fix has been tried. Counting every byte of a connection as progress would let a Byzantine gateway delay without end.
`TestLargeResultCrossesVerySlowHostLinkInFewCopies` is expected to fail.
