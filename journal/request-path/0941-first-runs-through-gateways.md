# First runs through gateways

## Question

Can gateways replace the direct and relayed paths now (G1)? Not yet: at the sizes that one machine runs, they cost more than they save. They stay optional, behind `gateway_address`.

## Runs

The steady phase of `consortium-local` for 24 s, on an idle 32-core AMD EPYC. Three runs each; rows 1 and 2 alternated, and so did rows 3 and 4. No run had a violation.
800 hosts, 6,600 op/s, with the first router:

| Build | Worst share, % | Cores of org1's gateways | µs per operation and replica | Packets per operation | Generator lag p99, ms |
|---|---|---|---|---|---|
| a2430c3, direct | 87.4, 88.7, 93.1 | | 217 to 231 | 33 to 35 | 34 to 105 |
| fabea62, gateways | 67.9, 87.4, 64.4 | 1.7 to 1.9 | 223 to 239 | 31 | 62 to 384 |
| f8ba640: gateways with 2 processors; also striped peer links, compact proposals and read updates | 69.4, 80.3, 76.8 | 0.95 to 1.0 | 229 to 239 | 32 to 33 | 68 to 198 |
| The same, with batches an eighth of the round trip apart instead of a 32nd (not kept) | 43.5, 83.2, 68.3 | 0.6 to 0.8 | 239 to 260 | 37 to 44 | 152 to 839 |

- The shares follow the generators' lag, so they say little about the product. A generator process now has at most 500 op/s instead of 2,000. With that and 400 hosts the lag's p99 is 0.8 to 2.4 ms;
  those runs are in `docs/performance.md`. 800 hosts were not run again.
- A profile of a gateway had 45% of its time in the Go scheduler, with 32 processors for events of a few microseconds. The limit of 2 is the only change to gateways between rows 2 and 3.
- Wrong guess: merging would remove most packets. 14 gateways have 98 links, each with a few hundred small messages a second in each direction. That is too few to share a packet, and parity adds more.
- Wrong guess: longer batch intervals would then help. Packets rose. The cause was not found.
- With 400 hosts, 7% of org7's writes are late on every path and in every run, so neither loss nor CPU time causes that. Untested guess: a host's first write to a namespace needs further round trips for its data key.

## Bytes

Computed, a read is about 105 bytes to each member and 120 back: 1,350 between companies, against a target of 800. Asking only q members would cost each host a late read at each fault.
The epoch digest in each answer, 34 bytes, is the largest part that could go.

## What making gateways the only path needs

With every client forced through embedded gateways, the first router passed the end-to-end, agent and command tests except three: a slow operator link, the test of the relay itself, and a test that expects an outdated
trust file to fail. The harness's fault tests were not run to their end, and the client's scripted replicas speak only the direct protocol. G7 is not built, and a lone get of 64 bytes took 1.1 ms against 0.7 on a busy machine (`BenchmarkLoneRequests`, three requests).
