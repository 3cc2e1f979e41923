# Lagging watches

**Problem.** In `scale-3`, watchers received nothing after a burst of writes. A lagging watch scanned every change record of its namespace, a read of 256 watches
had no bound on its work, and replicas evaluated reads that their clients had already repeated.

| Option | Result |
|---|---|
| A stored link from each change to its key's previous one | Not built. It changes execution, leads backward, and does nothing for prefixes |
| A stored index record per change | Not built. Every write would pay for it |
| An index in memory from each key and prefix to its blocks | Chosen. 8 bytes per key or prefix and block, and no change to execution |

The index holds hashes with a seed per process. Only a record with a real match is charged, so replicas agree on where a page and a read end.
It replaces the cached windows and the narrowing by a key's last two changes. Prefix snapshots use the same query. By reading their code, lists have a budget per page,
and the agent's revocation polls are bounded and resume. A frame of any kind that has waited 5 s, or whose connection has closed, is now refused.

**Measured,** once each, with half of `scale-3`'s watchers, keys and burst rate, and with 7 replicas and the generator on 4 cores:

| | Delivery p50 | p99 | Errors |
|---|---|---|---|
| Before | 2.2 s | 30.6 s | over 8,800 |
| After | 1.3 s | 7.8 s | 125 |

Both runs pass, so this size does not show the lasting collapse. The full script needs 10 cores and was not run. The index's cost to execution was not measured.

**Remaining costs.** A match scans its namespace's whole record of that block. A prefix of more than 8 levels reads the blocks of its ancestor at level 8.
After a restart, the first lagging read indexes the earlier blocks.
