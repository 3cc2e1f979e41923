# Figures of the new request path

One idle 32-core machine, seven replicas of 3 cores. Every run is listed.

## Against v0.1.0

Three alternating runs; v0.1.0 has the new harness, and the new path is at d1a2092. Closed loop from 16 hosts.

| | v0.1.0 | d1a2092 |
|---|---|---|
| 10 reads per write, 1,000 op/s | 108, 119, 146 | 225, 224, 234 |
| A replica's µs per operation | 19 to 24.5 | 11.4 to 11.8 |
| Writes of 64 bytes, 1,000 op/s | 33.1, 34.4, 34.1 | 77, 81, 81 |
| A replica's µs per write | 79 to 83 | 31 to 32.5 |
| Others' put p99 beside a flood of transactions | 5.7 to 6.5 s | 294, 338, 765 ms |

At d1a2092, put p99 beside large puts was 91, 103 and 143 ms, and get p99 beside lists 28 to 30 ms. Revoking the flooder took 16 to 667 ms. Only four of the
isolation suite's cases are in these runs.

## At b682ec4, one run each

| Run | Result |
|---|---|
| Saturation, 10 reads per write | 230,887 op/s; etcd 117,404. etcd reached 126,000 to 143,000 in earlier runs, so 1.97 times is a favourable ratio |
| Saturation, writes | 84,190 op/s; etcd 46,478, and 59,500 in an earlier run |
| `rivenmoor-faults` | 99.628% on time, no errors; read p50 / p99 2.9 / 50 ms, write 11.4 / 87 ms; stalls of 56 and 700 ms; 2.27 cores; 0.40 cores stolen |
| `issuer-failover` | 99.990% on time, no errors; read 2.0 / 19 ms, write 10.5 / 44 ms; one view change, not examined |
| 5,000 logins | 5.6 s with one workload per host, 1.9 s with 40 |

**T1 is no better than in v0.1.0, and its stalls are longer**: that had 99.48 to 99.74% and stalls of 39 and 237 ms. The run was not repeated or profiled.

## Simulator

30 minutes on 8 cores at 66fb017, from seed 200000001: 20,324 seeds, no failure. The changes of [171](../network/0171-reconnecting-fleet.md) came later.
