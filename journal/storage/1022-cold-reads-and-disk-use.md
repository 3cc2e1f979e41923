# Cold reads and disk use

## Misses of the page cache

**Problem.** A get whose value was not cached blocked a worker, or the reader of a gateway's link with all its hosts.

| Option | Outcome |
|---|---|
| Start a spare worker while one waits | Not built. A link's reader has no spare |
| Load the page apart, then evaluate again | Not built. A multi-get would be evaluated once per miss |
| Read with `RWF_NOWAIT`, and repeat a query that misses on a goroutine of its own | Chosen. A hit costs the same one system call |

A company has 32 such queries at a time. Execution cannot be reordered, so after a miss it starts the reads of each group of 32 writes together.
`BenchmarkColdGets`, two runs on a busy machine: 119 and 68 µs per value without that, 31 and 20 with it. No cluster was run under load with a cold cache.

## Disk use

A file that had become sparse waited up to a whole turnover of the live bytes for the sweep. `TestFilesStayWithinTwiceTheStoredBytes`, with 60,000 records of 700 bytes, uniform / Zipf:

| Sweep cycles per turnover | Live share below which a file is emptied | Peak of files / stored bytes | Write amplification |
|---|---|---|---|
| 1 | 50% | 2.47 / 2.64 | 1.48 / 1.54 |
| 2 | 50% | 1.93 / 2.17 | 1.66 / 1.75 |
| 4 | 50% | 1.70 / 1.92 | 1.96 / 1.99 |
| 4 (chosen) | 55% | 1.64 / 1.81 | 2.05 / 2.12 |
| 4 | 60% | 1.64 / 1.72 | 2.29 / 2.30 |

The cycle matters more than the threshold. The cost in a saturated cluster was not measured.

## Lists

Since 932, a page of 500 names takes 1.0 to 1.6 times as long as a lone get (`BenchmarkLonePage`, six pairs on a busy machine), so I changed nothing.
