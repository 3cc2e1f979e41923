# `kv import` spent a low request quota itself

**Found by** a model tester (clients4-6). At 20 requests per second, every import of 600 keys failed with no key saved.

**Cause.** It read 256 keys at a time at any quota. A replica admits that read and goes into debt for 256 / quota seconds, and the next request is repeated only for `--timeout`.

**Fix.** An import of more than 10 entries reads its company's quota, and keeps at most one second of it in flight, as a first grant does.

| Quota, keys | Import | Repeated, all unchanged |
|---|---|---|
| 20, 600 | 38 s | Not run |
| 10, 300 | 51 s | 40 s |
| 100, 3,000 | 29 s | 29 s |

**Elsewhere.** Snapshots and wraps already adapt. `kv import-vault` reads one key per request; it was not run at such a quota.

**Cost.** One more read. Below a quota of 256, transactions are smaller, and below 2,048 fewer run at once. The default quota is 500,000.

**Test.** `TestImportFitsBatchesToRequestRate`.
