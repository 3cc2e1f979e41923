# Copies starved failed operations

**Problem.** In a recorded run with random faults on a busy machine, two puts waited 60 s after three replicas had restarted, while new requests of the same hosts succeeded. That breaks P4.

**Cause.** Copies (F1) may spend the whole budget, and failed operations only half of it. Both share one floor, which every grant restarts.
A host whose quorum takes longer than the largest timeout, 120 ms, always has an overdue batch. From 10 batches a second on, its copies keep the budget below half and get a grant more often than the floor's interval.
Its failed operations then wait until the load ends. A dump of the hosts in the recorded run showed this state: a debt of 20 to 31 s, and a last grant less than 1 s old.

**Reproduction.** One host at 150 ms from its gateways sent 33 requests a second, and three replicas were paused for 1.5 s. Nine requests timed out after 20 s, and 943 succeeded.
A pause of 2.5 s did not show it, nor did a stall of all connections for 3 s. Probably a longer outage stops the copies for long enough.

| Option | Result |
|---|---|
| A separate floor for failed operations | Ends the starvation, but adds load: 736 requests in the test of an overload, whose limit is 724, and 583 in that of an outage, whose limit is 562 |
| **Copies and failed operations take turns** | The grant after a copy belongs to failed operations, at the copy's priority. No further grant, and both tests pass |

With many lanes, each still needed a grant of its own after an outage, at one a second. So a repetition that succeeds now frees the next one of every lane, as a copy that wins already did.
