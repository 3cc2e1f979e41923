# `restore approve` took quadratic time

**Found** when `operator-3` ran into its timeout. With 12,600 revocations in a `--known` export, each lookup read and verified a whole chunk.

**Fix.** The reader keeps 32 verified chunks for lookups, and searches them by key. Scans bypass that cache, because their callers decrypt values in place.

| One run each, on a loaded machine | Wall time | CPU time |
|---|---|---|
| Before, under `perf` | 94 s | 107 s |
| After | 0.2 s | 0.3 s |

**`known-30`** showed in 3 of 3 runs of v0.3.0 too, so it is no regression. A fix would send later member lists to a removed company, which M9 withholds.
