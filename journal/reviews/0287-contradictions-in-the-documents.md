# Statements that contradicted each other

A model listed 17 (K36). Each was compared with the code.

| | Subject | Verdict |
|---|---|---|
| 1 | A revocation "at once", and a last key | Behaviour: K10 |
| 2 | A definite error after some wraps | A first grant now returns `ErrOutcomeUnknown` there. A rewrap is several writes that only add wraps; the package comment says so |
| 3 | `ErrDenied` and W5 | No conflict: a write that was sent and not admitted returns `ErrOutcomeUnknown` |
| 4 | Exit statuses 2 to 5 after some transactions | **Behaviour, fixed**: `kv import` and `--recursive` then exit with 1 (`TestPartialWriteNeverExitsAsIfNothingChanged`). `exec` writes nothing |
| 5 | Retries until the context ends | Imprecise: a sent write ends after two minutes, which bounds its late effect |
| 6 | Linearizable lists | Imprecise: each page is. `ReadSnapshot` reads a prefix in one state |
| 7 | A watcher misses a value's return | Behaviour: K8 |
| 8 | P6 with more than f faults | Impossible for later data keys: a client learns the grants only from a quorum, and f+1 liars with the lagging members are one |
| 9 | Erasure within about an hour | Imprecise; the restart is K32 |
| 10 | Upgrades in turn | Imprecise: they need one wire protocol and one Go version |
| 11 | Credentials of v0.1.0 open as they are | Imprecise: they load, but those that the upgrade steps name are no longer admitted |
| 12 | The previous operator after `reissue` | Imprecise: it stays valid for the cluster, while the issuer serves only its own CA |
| 13 | Backups in the audit log | The table lacked `request_checkpoint` |
| 14 | 100 ms and 120 ms | Imprecise: the least timeout, and one measurement |
| 15 | Revocations beyond the quota | The same limit: four operators with two each |
| 16 | A token's lifetime | Imprecise: the limit is for tokens that expire |
| 17 | 2f+1 signatures | Imprecise: q is at least 2f+1, and equal with seven members |
