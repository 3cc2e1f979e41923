# Review of the changed fault tests, and the causes of flaky ones

Someone who wrote none of the changes compared each test with its predecessor.

## Verdicts

| Test | Verdict | Action |
|---|---|---|
| Eclipse (156) | As strict. No write may get a receipt, and at least one must be sent | None. A client that accepts q-1 answers fails it. One that accepts q-1 signatures does not; `TestW3NeedsQuorumOfDistinctMembersAtEverySize` covers that |
| Decoding of large namespaces (160) | The limit is still asserted. The old input, revocations and uses within one transaction, was in no test | Added, with a bound on allocation. The measured request must now end with the expected code |
| A primary that censors behind padding (102) | Weaker than the counterexample: four members, and no timely blocks of commands between the padded ones | `TestPrimaryThatAlternatesPaddedAndTimelyBlocksIsDeposedWithinSecond` has both, with seven members and the original 370 ms |
| Tests deleted with the first request path (157) | Each has a successor or has lost its mechanism, except one: the scheduler's tests do not show that an admission holds no lock | `TestSlowAdmissionDelaysNoWriteOfAnotherConnection` |
| `PutFromIdleClient` for open-loop loads; waiting for the issuer's position, a signed request or a received write (153) | As strict | None |
| Left-out replicas (153) | It assumed the old client's retry interval | It also requires that nothing is resent |
| Idle votes (153) | Weaker: its timing avoided a fault | Restored. A vote younger than half the resend interval is not resent by itself |
| A lone suspicion (153) | Weaker: blocking the clients avoided a fault | It runs with and without them. A lagging member refused a write for an unknown signer, and with one member down the write waited 1 s for its next attempt. That member now gets it again once f+1 have executed it |
| `TestV4AllowsTimeToTransferFullBlocks` (153) | Weaker: one host keeps only 1 MiB of its 2.5 MiB in flight | Ten hosts, 5 ms apart, at the original 4 MiB/s. Simultaneous writes are tested at 5.9 MiB/s; see below |
| A silent primary, expected under V5 (102) | The product was wrong | Restored to V4; see below |

## A silent primary

A primary that was partitioned or had lost power was suspected under V5, because a forwarded request times out after 100 ms and silence after 400 ms. So its
notice and its counter described a censor. Accepting either rule in the tests would have hidden that. The time of the suspicion is unchanged, but it counts
under V4 if the primary has sent nothing for 3/4 of the timeout. A primary with requests sends a status every 50 ms. An otherwise idle censor can count as silent.

## Not fixed: simultaneous large writes on a slow link

The guess in 153 holds: the ten writes raise no suspicion if all replicas receive them in one order. Otherwise a backup times a request that is last in the
primary's pipeline. 2.5 MiB take 625 ms at 4 MiB/s, and four members allow 500 ms. All writes are saved, but the correct primary is suspected.

| Option | Why not |
|---|---|
| A backup restarts its timer for proposed requests that it had queued earlier | A Byzantine primary queues its own first, and multiplies the bound of 102 by the blocks in a pipeline |
| A window that follows the rate of commits | By calculation it does not suffice: the three backups forward different requests, and the last still arrives after 625 ms |

The threat model states the limit. Another one remains in 160's accounting: namespaces below 128 units of decoding work are not counted, so 512 operations can decode
up to 65,000 units beside the transaction's 30,000.

## Flaky failures

| Failure | Cause | Fix |
|---|---|---|
| "address already in use" | Six tests closed a listener on port 0 and reused its port, which the kernel had meanwhile given to another socket | `porttest.ReserveAddress` |
| The supervisor's tests hung under `nohup` | Their cleanup sends SIGHUP, which the children inherited as ignored | The test process handles the signal, so its children get the default |
| `drop_and_delay` had 2 of 412 requests refused on a loaded machine | One frame that waited 5 ms for a processor made a slow network an overload | Busy frames must outweigh the recent slow ones that were not (`TestSlowNetworkIsNoOverloadUnlessMostFramesAreBusy`) |
| `forged_snapshot` had 6 of 624 requests refused on 2 cores | Its replicas and generator take up to 1.5 cores, and a second cluster ran beside it | The case runs alone. Its workload and assertions are unchanged |

## The time of `.ci/run`

The linter, the generators, the installation and the peers' downloads now run together before the tests. With a warm build cache on 14 shared cores, a run took 551 s:
71 s for those, 264 s for `internal/endtoend`, beside which all other packages finish, and the rest for the harness and the peers. The end-to-end tests stay serial,
because several depend on certificates of a few seconds.
