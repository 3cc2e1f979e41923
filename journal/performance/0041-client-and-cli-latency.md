# Latency of each feature

## Method

```sh
go test ./internal/endtoend -run '^$' -bench Lifecycle -benchtime 20x
go test ./internal/endtoend -run '^$' -bench 'List$' -benchtime 3x
```

Seven replicas on loopback, on a 32-core AMD EPYC that other work kept at a load average of 40 to 50 (67 to 117 for the lists, which
predate the fix below). The client is connected and has the data key. Each CLI run is a new process. Figures are medians in milliseconds.

| Feature | Input | Go client | CLI |
|---|---|---|---|
| get | 64 B / 1 MiB | 0.33 / 9.2 | 22 / 30 |
| put | 64 B / 1 MiB | 4.2 / 23 | 26 / 48 |
| rollback | 64 B / 1 MiB | 4.5 / 30 | |
| metadata | 64 B / 1 MiB | 0.29 / 0.34 | 19 / 19 |
| delete (with an undelete, in the client) | 64 B / 1 MiB | 3.9 / 3.8 | 25 / 23 |
| transaction | 2 / 256 keys | 4.1 / 8.1 | 26 / 31 |
| multi-key get | 2 / 256 keys | 0.34 / 1.3 | 21 / 23 |
| put until a quiet watcher has it (mean) | | 5.9 | |
| recursive list | 1,000 / 1,000,000 names | 2.1 / 2,236 | 31 / 2,195 |
| one-level list | 1,000 prefixes of 1,000,000 keys | 19 | 43 |

The slowest of 20 cold `kv get` runs of a small value took 32 ms, against a target of 50 ms.

## The worst gap

It was the CLI's fixed cost: 34 ms for a get that takes the client 0.4 ms. About 12 ms is process start, and the rest is seven TLS
handshakes and then one with the issuer. `GODEBUG=gctrace=1` showed two garbage collections in that time, each waking 32 threads.

Each experiment alternated its variants for 40 runs, at a load average of about 70.

| Experiment | Variant | Median (ms) | CPU time (ms) |
|---|---|---|---|
| 1 | Unchanged | 66 | 64 |
| 1 | Built without cgo | 75 | 68 |
| 1 | `GOMAXPROCS=2` | 50 | 32 |
| 1 | `GOGC=off` | 50 | 41 |
| 2 | Unchanged | 40 | 69 |
| 2 | First collection at 32 MiB, for `kv` commands only (**chosen**) | 29 | 41 |

The guess that dynamic linking mattered was wrong. Fewer threads would also slow a large import, and no collection at all would not
suit `kv watch`. Not tried: dialing the issuer during the read, which could save part of its 3 to 10 ms.

A one-level list costs nine times more per name than a recursive one, because it starts a new scan after each prefix.
