# The final check of independent requests

A model tester that wrote none of the product recorded clients' requests to real processes, and checked the record against a model of its own. **It found no wrong answer, lost write or leak.**
The last run was at b9244bd3. The recorder extends an earlier tester's, and is not in this repository.

## Method

Seven replicas, seven issuers and four separate gateways ran on four shared cores, with keys that rotate every 10 s. Two replicas and two gateways were Byzantine, in a new mode every 3 s.
The faults were kills, pauses, stalled and one-way links, key revocations, overloads of one host, and power cuts, full disks and damaged files on ext4.
Every read and denial must equal the model at a sequence number within its real-time bounds, and every change must belong to one write that was saved or has an unknown outcome. The checker detected each of 16 planted violations.

| Rule | Load | In eight runs with 170 faults |
|---|---|---|
| All | Gets, lists, snapshots, watches, transactions, grants | 386,279 reads and 175,794 saved writes |
| Q4, shared results | Six hosts on three gateways read 24 changing keys of 100 bytes to 130 KiB. Single readers are granted, blocked, removed and revoked beside them | 139,186 values of 1 to 128 KiB and 127,853 denials, all correct |
| Q5, only a quorum is asked | Each reader gets a key once, before any crash | Each of 10,944 gets is in the logs of at least three correct replicas, and 1,086 in exactly three |
| F6, refusals | Up to 9,000 puts from one host | None of 12,592 writes with `ErrOverloaded` had an effect |
| [Known issue 196](../request-path/2413-one-host-s-writes-stalled-for-43-s.md) | An overload, and then a kill of all replicas | It did not recur in 20 attempts. In all runs, a host saved nothing for at most 6 s in which two others wrote |

Two runs had no Byzantine process. One of those had empty and old disks instead, and in the other only one gateway reached the members: the hosts found it within 8.3 s, 20 times.
No metric counts shared results, so one run used a build that prints them. It shared at least 5,450. `make independent-check` passed once, at 42b54423.

## Three reports that were no finds

- **86 denials that the model did not expect.** It matched a grant to one ID as a prefix, so it also covered longer IDs. With exact matching, the same record passes.
- **Service took 11.6 s after an overload and a restart,** against a limit of 10 s, with two clusters on the four cores. Every host saved writes from second 6 on, while the backlog drained.
- **No host was served for 30 s while five sevenths of the gateways' links stalled.** That fits known issue 105, but the record does not name the links. The recorder now expects service only if an embedded gateway reaches a quorum.

## The reproductions of halts, forks and leaks

Each ran once, between 7b8fc4a3 and 5b5add77, without its control.

| Script | Change | Result |
|---|---|---|
| `check-1`, also with `--overrun` | The attack continues although the offered checkpoints are no longer installed | Service resumes after 2.2 and 4.3 s |
| `check-2` | An addition and a removal in place of `--replace` | The removal is refused until the stopped voters follow. Earlier disk images then answer no get and save no put |
| `member-1`, `member-2`, `member-3` | The first has a renamed method; the third starts with six voters | Pass |
| `restore-1`, `-3`, `-8`, `-9`, `-10` | The present runbook | Pass |
| `restore-2` | The same | Passes, but shows little: every grant now ends, and a removed company cannot grant again |
| `restore-4`, `-5`, `-6` | `access apply` in place of holds and `confirm` | No earlier credential reads, and no withdrawal is invented |
| `restore-7` | The grant that step 5 of a return now prescribes | Passes |
| `report-37` | None; MySQL 9.6.0 from conda-forge | Passes, on a server with an intact cache ([2281](../rotation/2281-stale-mysql-login-cache.md)) |
| Simulator seed 6161100459 | None | Passes |

Known issues 16, 36, 37, 39, 50, 54, 67 and 94 are of the same kinds and remain open. They were not run.

## Leads

- Most puts of a steep overload end at their deadline, not with `ErrOverloaded`: in one run 14,966 writes had no quorum and 5,111 an unknown outcome, and 1,336 were refused. Starved cores and the faults may explain that.
- The read audit was not checked across crashes, or for repeated reads that share a `count`.
- No run had a forged peer, a clock step, a change of voters under load, or enough distinct values to fill a gateway's cache.
