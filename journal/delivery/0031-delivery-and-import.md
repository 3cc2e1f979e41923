# Delivery, import and export

## The `.env` parser

A password must arrive unchanged, and an error must name a line without quoting a secret. The source of
`github.com/joho/godotenv` v1.5.1 fails both: it expands `$NAME` in unquoted and double-quoted values with no switch, its errors
quote the value or the rest of the file, it reports no line number, and the last duplicate wins silently. It also cannot read
`'it'\''s'`, which an export for `sh` must write. No other library was examined. The parser is about 140 lines; byte order marks
and UTF-16 are left to `golang.org/x/text`.

Seventy-one generated variants of two sample files found two silent misreads, both now errors: a no-break space before `#` made the
comment part of the value, and an empty `.env` file imported nothing and succeeded.

## Repeating an import

| Option | Why not, or why |
|---|---|
| A local progress file | It is wrong after an unknown outcome, and absent on another machine |
| A marker in custom metadata | It changes what clients of the copied key see |
| Compare, then write with the expected version (chosen) | Needs read access. A transaction of the interrupted run that executes late causes a conflict and a second comparison, never a duplicate |

For Vault, versions without a value become destroyed placeholders. That costs two operations for each, and keeps the numbers that
workloads pin. The count of versions then says where to continue.

## Timing

Seven replicas on one shared 32-core AMD EPYC machine, over loopback and ext4, with raised priority for the command only. Each
figure is one run's wall time from a cold process, at load average 51 to 56. Small values have 64 bytes.

| Command | 10 keys | 32 values of 1 MiB | 10,000 keys | 100,000 keys |
|---|---|---|---|---|
| `kv import --dry-run` | 30 ms | 0.29 s | | 0.91 s |
| `kv import` | 47 ms | 1.04 s | 0.31 s | 2.38 s |
| `kv import` again | 32 ms | 0.46 s | | 0.57 s |
| `kv export`, env / json | 46 / 38 ms | 0.77 / 0.57 s | | 1.03 / 0.75 s |
| `exec -- true` | 49 ms | Over the kernel's limit | 0.16 s | |
| `sync --once`, empty directory | 57 ms | 0.41 s | 8.3 s | |
| `sync --once` again | 53 ms | 0.40 s | 0.18 s | |

At load average 72 to 106, a JSON file of 100,000 entries took 2.3 s. From a Vault 2.0.1 development server, 5,000 keys with three
versions each took 4.6 s as a dry run, 7.4 s to copy, and 3.6 s to repeat. That import uses one transaction per key.

The worst gap was the first `sync` of 10,000 files, with 68 s of system time in that run. Three alternating runs at load average 87 to 98:

| Variant | Wall time, s | System time, s |
|---|---|---|
| 64 concurrent writes | 7.5, 4.6, 5.0 | 29, 24, 26 |
| The same, with a mutex around creation and rename | 4.1, 4.5, 5.0 | 13, 22, 24 |
| 8 concurrent writes (chosen) | 7.3, 4.0, 4.2 | 25, 7, 10 |

The guess that contention on the directory lock dominated was wrong: the mutex gained little. Eight writers gain 4 to 17% of wall
time, which is within the noise, and up to two thirds of the system time. One later pair of runs took 7.4 s with fsync and 3.0 s
without. The fsync stays, because a crash could otherwise leave an empty secret under the final name. The gap therefore remains:
0.4 to 0.7 ms per new file.

## A failure under load

With the race detector, at load average 72 to 106, the command tests' concurrent imports exceeded the default timeout of 10 s, and the
cluster reached view 14 with no injected fault. The imports reported an unknown outcome, as they should. The first view changes in the log were
commit timeouts; why commits were that slow was not isolated. The tests now pass the 30 s timeout that the other end-to-end tests use.
