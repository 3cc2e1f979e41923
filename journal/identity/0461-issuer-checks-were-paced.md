# A neighbor's flood delayed the connection of an agent that logs in

**Found by** a model tester, as a lead on journal 440. In a test, 100 issuer checks after another workload's flood of pings delayed the reading of their connection by 37 ms, and so of all its sessions.

**Cause.** A check counted as a paced message, like a ping. A connection has one free ping per second, but an agent sends a check for each login.

**Fix.** An identity has 256 unpaced checks per second. Exempting all would leave a flood of them unbounded, since no window applies. Connections without a session are paced as before.

**Cost.** Each identity can send that many more messages.

**Test.** `TestR10IssuerChecksOfHostAreNotDelayedByFloodOfItsCompany`, which fails without the fix.
