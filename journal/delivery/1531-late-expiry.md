# `sync` and `WatchSecret` kept an expired value behind other expiries (`soak-5`)

Found by a model tester.

**Symptom.** 200,000 expiries of one company delayed another's entry in the change log by minutes.

**Cause.** All timers share one queue, and watchers waited for the change log although reads show an expiry at once.

**Fix.** `sync`, `exec --restart` and `WatchSecret` read again 1 s after a value's expiry time, and each second until it is gone. That needs no change of the rules.

**Still open.** `Watch` and the agent's events follow the change log. A share of the timers' budget per company needs new rules and an index of timers by company.

**Test.** `TestExpiryIsDeliveredBesideBacklogOfAnotherCompany`, whose last check is expected to fail.

**Cost.** `WatchSecret` can report one expiry twice. During a backlog, the read of a prefix lists its keys.

1826 has the fix under revision 4.
