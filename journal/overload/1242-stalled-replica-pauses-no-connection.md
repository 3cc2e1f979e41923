# A replica without peer links did not answer status requests

**Problem** (`triage-11`). A write beyond its identity's quota pauses its connection, which slows the client. The other replicas were confirming the writes,
so the client went on, and its status requests waited behind them: 7 got no reply in 25 s.

| Option | Result |
|---|---|
| A separate channel for status requests | Not built. It costs a handshake per member |
| Always refuse the writes beyond the quota | Not built. Each replica would refuse another subset, and few writes would get q replies |
| **Pause no connection after 1 s in which writes waited and no block executed** | Chosen. The script passes |

Such a replica holds up to 1,024 more writes of an identity, or 64 MiB, and refuses the rest. `TestStalledReplicaPausesNoConnection` covers both.

**Cost.** A cluster that takes over a second for each block refuses writes beyond that bound, and their clients send them again. That was not measured.
