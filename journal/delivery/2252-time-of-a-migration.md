# Where the time of a migration goes

**Run.** `BenchmarkMigration`: 500 policies and 100,000 keys. Vault, seven companies and the command shared three cores, on a machine with a load average above 100, so CPU time says more than wall time.

| First `kv import-vault` | Wall time | CPU of the seven replicas, with the set-up |
|---|---|---|
| Two reads and one transaction per key | Stopped unfinished after 365 s | 464 s until then |
| One list, and up to 128 new keys per transaction | 157 s | 138 s |

The other steps took 8 s (translation), 7 s (apply), 128 s (a repeated import) and 47 s (verification). In a second run under more load, the first two took 22 and 14 s;
an import that was killed after 40 s had saved 8,448 keys, and its repetition created the other 91,552 in 211 s.

**Cause.** With 32 keys in flight, each block held a few requests, and each key paid for its own signature, key check and two reads.

**What remains.** Vault is now the largest consumer: it has no bulk read, so each key costs two requests. A repeated import still compares each key's value, with two reads here and two in Vault.
Trusting the import ID would save one of each, and would no longer detect a value that differs.
