# Journal: Performance

Measurements of the whole system. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0016-full-size-runs](0016-full-size-runs.md) | The first full-size runs on separate machines |
| [0024-baseline](0024-baseline.md) | The figures before the speed work |
| [0041-client-and-cli-latency](0041-client-and-cli-latency.md) | The latency of each client and CLI operation |
| [0064-final-figures](0064-final-figures.md) | Every target on an idle machine, and the comparison with earlier commits |
| [0067-missed-targets](0067-missed-targets.md) | The profile, limit and attempts of each missed target |
| [0083-peer-settings](0083-peer-settings.md) | Tuning etcd, and the transport floor |
| [0089-separate-machine-runs](0089-separate-machine-runs.md) | The speed work on separate machines |
| [0124-runtime-settings](0124-runtime-settings.md) | Settings of the Go runtime |
| [0172-figures-of-the-new-request-path](0172-figures-of-the-new-request-path.md) | Figures of the new request path |
| [0176-tail-at-the-normal-load](0176-tail-at-the-normal-load.md) | Why reads at the normal load are slower than in v0.1.0 |
| [0191-thirty-minutes-on-eight-cores](0191-thirty-minutes-on-eight-cores.md) | Thirty minutes without a fault, on 8 cores |
| [0196-figures-after-the-isolation-work](0196-figures-after-the-isolation-work.md) | Figures after the work on isolation and overload |
| [0431-cost-of-the-fixes](0431-cost-of-the-fixes.md) | What the fixes of v0.3.0 cost |
| [1120-full-fleet-on-separate-machines](1120-full-fleet-on-separate-machines.md) | The full local fleet on separate machines |
| [1220-a-replica-with-a-large-fleet](1220-a-replica-with-a-large-fleet.md) | Caches, collections and the scheduler at 200,000 sessions |
| [1222-gateways-on-loopback](1222-gateways-on-loopback.md) | Fewer packets on short links, and whom a near host asks |
| [1200-the-consortium-on-separate-machines](1200-the-consortium-on-separate-machines.md) | The whole consortium on separate machines |
| [1230-figures-for-the-release](1230-figures-for-the-release.md) | Every run behind the targets, against c46f172, 8a5cf40 and etcd |
| [1231-figures-of-earlier-releases](1231-figures-of-earlier-releases.md) | Figures that the performance page no longer holds |
| [1232-large-values-through-a-gateway](1232-large-values-through-a-gateway.md) | Why a put of 1 MiB and the CLI became slower |
| [2002-where-the-time-goes](2002-where-the-time-goes.md) | Where the time goes at full size |
| [2160-cost-of-the-fixes](2160-cost-of-the-fixes.md) | What the fixes since v0.4.0 cost |
| [2400-baseline-at-full-size](2400-baseline-at-full-size.md) | Baseline: where the time goes at v0.5.0, at full size |
| [2342-memory-of-a-large-replica](2342-memory-of-a-large-replica.md) | A large replica's memory was mostly the collector's headroom |
| [2403-independent-requests-at-full-size](2403-independent-requests-at-full-size.md) | Independent requests carry the full load without a collapse, but only 92% of reads are on time |
| [2406-faults-at-full-size](2406-faults-at-full-size.md) | What each fault of `consortium` costs with 10,000 hosts |
| [2701-cost-of-an-approle-login](2701-cost-of-an-approle-login.md) | An AppRole login reaches half of Vault's throughput; sharing a session halved its CPU time |
| [2620-updates-under-load](2620-updates-under-load.md) | A loaded local cluster took itself for a wide-area one, and answered busy keys again after each block |
| [2621-a-row-at-full-size](2621-a-row-at-full-size.md) | A row at the size of a fleet takes 9 to 10 µs instead of 13 to 14; fewer batches save a replica nothing |
| [2409-both-paths-in-an-overload](2409-both-paths-in-an-overload.md) | In an overload, independent requests do not yet beat streams: writes lose |
| [2800-a-replica-s-time-is-not-halved](2800-a-replica-s-time-is-not-halved.md) | A row takes a fifth less; the harness's replicas had never prefetched the state, and erasure dropped stored digests |
| [2842-what-a-host-costs](2842-what-a-host-costs.md) | A generator's CPU time is mostly wake-ups and cold caches; a fifth less, and why one processor was rejected |
| [2971-figures-before-the-manual-was-shortened](2971-figures-before-the-manual-was-shortened.md) | The comparisons with v0.3.0, the side runs, and the benchmarks of links, event loops and storage |
| [2411-faults-at-a-load-that-is-carried](2411-faults-at-a-load-that-is-carried.md) | The full fleet at the full and at half the load, and each fault at half |
| [2996-both-paths-again](2996-both-paths-again.md) | Independent requests win from many hosts, and lose from 16 and in the timeouts of an overload |
| [3140-side-benchmarks-of-the-guide](3140-side-benchmarks-of-the-guide.md) | Access files, AppRoles, CSI volumes, transit, the migration and the audit stream, on the earlier request path |
| [3020-the-full-load-and-a-power-loss](3020-the-full-load-and-a-power-loss.md) | A gateway had only two loops; a returning replica does more harm than a dead one |
| [3042-what-limits-ten-thousand-writes](3042-what-limits-ten-thousand-writes.md) | The least work of `mass_rotation`, three limits that were removed, and what remains |
| [3043-collections-at-the-primary](3043-collections-at-the-primary.md) | A collection takes 2 s at full size, and makes writes late if it is the primary's |
| [3082-fleet-wide-events-on-four-cores](3082-fleet-wide-events-on-four-cores.md) | Hosts, logins, watches and an hour of churn with independent requests, on four cores |
| [3101-batched-approle-logins](3101-batched-approle-logins.md) | Batches of checks and spends take logins from half of Vault's rate to 1.2 times |
| [3102-mass-expiry-of-leases](3102-mass-expiry-of-leases.md) | PostgreSQL drops the users of a batch together, for a twentieth of the CPU time |
| [3021-the-whole-consortium](3021-the-whole-consortium.md) | `consortium` at its full size, with every fault |
| [2417-the-last-comparison-of-both-paths](2417-the-last-comparison-of-both-paths.md) | Independent requests serve more in an overload but later, and streams are deleted |
| [3160-the-release-against-v0.5.0-on-loopback](3160-the-release-against-v0.5.0-on-loopback.md) | More throughput and 99.988% on time under faults, a slower CLI, and no loopback target met |
