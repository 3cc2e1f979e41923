# Peer targets, and the agent against Vault

A ratio to another store means something only if one generator drives both in the same run and checks both.

## Checking answers

The checker needs a position and a version for every write. Neither peer gives both.

| Target | Option | Verdict |
|---|---|---|
| etcd | Request the previous value with each put | Rejected: it adds a read and a value to each of etcd's writes |
| etcd | Take the revision as the position, and derive each version from the key's observed revisions | Chosen: real-time order across keys is still checked |
| KV version 2 | Take the version as the position, and check each key alone | Chosen: linearizability is a local property |

A conflict or a delete has no position of its own in either API, so these targets refuse `cas` and `delete`.

## Reads through the agent and from Vault

The goal was five times the reads of seven Vault nodes. **It was not met at first ([86](../agent/0086-agent-and-feature-timing.md) has the later result): the ratio of the medians is 4.4 with three cores per server,
and 1.4 without pinning.**

`make bench-vault`: 10,000 keys of 512 bytes, Zipf 0.99, 128 outstanding reads for 5 s, Vault 2.0.1, seeds 1 to 3, targets alternating.
The 32 cores were shared with other work, so the runs had raised priority. Data was on tmpfs for both systems, because loading Vault on
the contended disk took 13 s once and did not end in a minute another time. No run in the table had an error or a violation.

| `BENCH_CORES` | Agent reads/s (p99 ms) | Vault reads/s (p99 ms) | Ratio | Cores of Vault's active node | Load average |
|---|---|---|---|---|---|
| 3 | 19,004 (17) | 4,717 (295) | 4.03 | 2.9 | 124 to 150 |
| 3 | 21,194 (15) | 5,144 (212) | 4.12 | 3.0 | 83 to 97 |
| 3 | 20,677 (15) | 3,872 (340) | 5.34 | 2.9 | 83 to 109 |
| 0 | 21,939 (14) | 14,301 (35) | 1.53 | 13.5 | 106 to 124 |
| 0 | 20,773 (15) | 16,290 (29) | 1.28 | 14.7 | 94 to 104 |
| 0 | 20,009 (17) | 14,387 (35) | 1.39 | 13.8 | 121 to 128 |
| 3, on disk | 20,927 (14) | 5,290 (260) | 3.96 | 3.0 | 126 to 206 |

On an idle machine and on disk (26269c5, 3 cores per server), the agent served 19,292, 19,084 and 21,880 reads/s and Vault 4,876, 4,107 and
4,355. So the guess that the other load caused the miss was wrong.

Two more runs on disk have no valid Vault result: one lost its leader (below; the agent served 21,424 and Vault 4,044), and one timed
out while loading (the agent served 20,949).

Pinning favors Heptad: only Vault's active node serves reads, on 3 cores, while the agent shares the generator's 11. Unpinned, the agent
took about 7 cores and each replica 0.7. So a read costs about 0.55 ms of CPU in Heptad and 0.9 ms in Vault. The replicas are far from
their limit and each host has its own agent, so a fleet should do better than one agent; that was not measured.

`perf` sampled the agent for 2 s of the second pinned run. No cost dominates: 35% is in system calls, 17% in writing requests to the
replicas and 11% in finishing the HTTP response, both mostly system calls. Coalescing the requests of concurrent reads is the first
thing to try. The agent's rate did not change with its cores, and is half of what `wrk` measured on one small key
([the gateway](../agent/0030-vault-agent.md)); the cause was not found.

## Settings

Vault's manual recommends `performance_multiplier = 1`. With it, a leader that was saturated on three cores missed its 500 ms lease and
stepped down. The setting scales only timeouts, so workloads without faults use the default of 5.

etcd's client count, with 20,000 keys, 10 reads per write, 1,024 outstanding requests for 3 s, three cores per member, load average 80 to 171:

| Clients (connections) | op/s, two runs | Generator cores |
|---|---|---|
| 1 (7) | 34,402; 35,340 | 3.7 |
| 4 (28) | 31,530; 31,853 | 4.3 |
| 16 (112) | 30,093; 33,582 | 5.1 to 5.3 |

One client is the default. No member used over 1.9 of its 3 cores, so these figures are not etcd's capacity; repeat them on an idle machine.

## Failures

The first executable that linked both clients panicked at start: the protobuf registry is keyed by file path, and etcd also has a
`membership.proto`. Any application with both clients would have failed likewise. Ours is now `member_list.proto`. Later all files moved
under `heptad/v1/`, because another library could also have a `client.proto`.

## Build time

From an empty build cache, after the product itself (350 s of CPU), `peers/` took 197 s of CPU to build, 127 s to vet and 103 s to lint.
That was 42, 18 and 24 s of wall time at a load average of 100 to 220. Its target tests take 40 s.
