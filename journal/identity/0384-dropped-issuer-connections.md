# A second of dropped traffic blocked issuer calls for 30 s

**Found** by a model tester (stress-7). Four connections whose bytes were discarded held all four permits.

**Cause.** The dial, the handshake and the exchange shared one timeout of 30 s, and a single address had no hedge.

**Fix.** A call that is unanswered after 2 s is also made on a new connection, and again every 4 s, while the first attempt keeps its time. A short
connect timeout would have missed a connection that dies after its handshake, and would fail a slow link for good. Every call was already safe to
repeat.

**Cost.** While an issuer is slow or waits for a quorum, a host makes up to one more handshake per second.

**Test.** `TestIssuerCallSurvivesSilentlyDroppedConnection`.
