# A transfer hid an outage from a snapshot's timeout

A model tester saw `sync --once` take 42 s to report an outage at 1 Mbit/s. That run was not repeated; the cause below was found by reading and shown with scripted replicas.

**Cause.** The timeouts of snapshots and watches wait while a result is in transit. A member that survives the outage keeps sending its result, 32 s for 4 MB at that rate, although no further read can get a quorum.

**Fix.** A read counts as in transit only while q members are connected. The frame itself still waits for its bytes.

**Cost.** A snapshot whose last result is in transit now fails if the quorum is lost for a whole timeout. Bytes that a stopped replica's connection still delivers hide the outage until they end.

**Test.** `TestTransferHidesNoOutage` fails without the fix.

**Measured later.** At 2 Mbit/s, three of seven replicas were paused 8 s into an export. It failed at 48 and 36 s in two runs. A paused replica's connection delivered 4 MB from its buffers until 37 and 25 s, and the timeout of 10 s followed. That is the cost above.
