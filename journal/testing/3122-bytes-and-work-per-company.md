# Bytes and work per company

**Problem.** A replica's metrics showed whose requests were slow, but not whose load caused that. One large list counts as one request.

| Option | Verdict |
|---|---|
| Add sizes and costs to each finished request | Costs atomic additions per request, and misses later rounds, hints, handshakes and rejected rows |
| Count where the schedulers charge | Chosen: one atomic addition per message, per quantum of a loop and per step of a job |

So bytes and loop time belong to the company of the gateway, and worker time to that of the account. A host that uses another company's gateway shows under both.

**Alerts.** With independent requests and Prometheus 2.34, five of the tests of `make test-alerts` ran, and passed: the healthy cluster with data in all 26 panels, the silent member, the Byzantine members,
the slow disks of the quorum and the exhausted budgets. The others did not run. An agent now counts late answers only in its periodic checks, which suffices for `HeptadMemberLate`.
