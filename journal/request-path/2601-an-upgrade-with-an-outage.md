# An upgrade with an outage

## Problem

The client protocol of v0.5.0 is not kept. Peers and stored data are compatible, but a client needs q replicas of its own release, and 5 + 5 exceeds 7.

## Options

| Procedure | Outage | Risk |
|---|---|---|
| All processes at once | One restart | No replica has run the new release beforehand |
| Whole companies in turn | From the third company to the fifth. An early company's clients lose their issuer and gateway sooner | Hours, if the companies do not agree on a time |
| **Two replicas, then three with all gateways, issuers and clients, then two** | One restart | Before and after the middle step, the quorum has no spare member |

Issuers and gateways are clients of the replicas, so they must change with the quorum. A new replica works with an old issuer, whose protocol has not changed.

## The test

A test binary can link only its own client, so the load runs through one `heptad agent` of each release. Their workers create keys, and increment one shared counter by compare-and-swap.
Any request may fail. No read may be older than an acknowledged write of either release, no two writes may succeed with one `cas`, and every acknowledged key is read back.
The outage is the longest time without a saved write. `make test-upgrade-exchange` runs this from v0.5.0's binary, goes back, upgrades again and switches the rules.
Its last run passed with 1,056 saved writes. The earlier ones ended at errors of the test, or at the first finding below. The machine had lost half to three quarters of its cores.

| Step | Longest time without a saved write, per run |
|---|---|
| The first two replicas, which include the primary | 2.6, 7.0, 2.1, 0.9 and 0.5 s |
| The middle step | 5.9, 4.6, 3.7 and 2.1 s; in the second upgrade 3.2 and 2.8 s |
| The middle step in reverse | 4.5, 2.2 and 2.0 s |

## What it found

- **v0.5.0 cannot decode audit records of reads that have an ID.** After going back, its `audit reads` prints the earlier records and then fails. The replica runs, and the records are intact.
  The format of v0.5.0 has no field that an old reader skips, but a `--since` after the return works, which the procedure must say.
- **`exec` does not wait beyond its `--timeout` for its first answer,** while `sync` and the agent do. That is its documented behavior.
- A new client that reaches an upgraded gateway without a quorum reports missing links, and not a version. That gateway logs the versions.

The two tests from v0.4.0's binary use this build's client on released servers, so they run only without the tag. They need a port when the default changes.
