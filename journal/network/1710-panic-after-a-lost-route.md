# A host panicked 6 s after it lost its route (`fix6-21`)

Found by a model tester of 1720, whose regression it is. With a write in flight the process crashed, and with only reads it accused every member of lying.

**Cause.** `replaceConnection` took a silent connection's channels off their route without recording a cause. If every dial then failed at once, the channel ended with a nil error, which the host's handlers took for an empty reply.
The simulator had no fault in which connections are silent and dials fail.

**Fix.** That function records the silence, and `memberChannel.fail` passes on no nil cause.

**Test.** `TestHostOutlastsLostRouteWithRequestsInFlight`.

**Open** (`fix6-22`). A second loss of state before the new connection's first reply waits for the doubled ping timeout of 1720. I tried no fix: `TestHostResumesAfterSecondLossOfConnectionState`.
