# Service resumed 10 s after a repair

A model tester saw it after half-open connections. A test with a forwarder that discards bytes showed it: a get failed after 9.9 s, although new connections had worked from its first moment on.

**Cause.** A proxy or NAT can accept a connection and then lose its bytes. The host had one dial per member, and its TLS handshake timed out after 10 s.

**Fix.** While a host has no quorum of connections, it starts a parallel handshake every 3 s, and takes the first that succeeds. Links between replicas already time out after 1.5 s,
and `TestIssuerCallSurvivesSilentlyDroppedConnection` covers calls to issuers.

**Rejected without a run.** A shorter timeout. In a fleet's reconnect, handshakes wait in the replicas' queues, and none might finish.

**Cost.** If those queues exceed 3 s, a host without a quorum adds up to three handshakes per member and 10 s. That was not measured with a fleet. One silent replica causes none.

**Test.** `TestReadOutlastsHandshakesThatWereSilentlyDropped` takes 3.1 s, and fails without the fix.
