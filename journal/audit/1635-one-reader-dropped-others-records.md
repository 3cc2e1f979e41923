# One workload without a grant made replicas drop another company's read records

**Found by** a model tester (`listed-4`). Beside 512 denied multi-gets of long names, each replica dropped 1 to 6% of another company's records.

**Cause.** All readers shared 10 MiB of buffers and the writer's queue of 16 MiB. Either dropped whatever did not fit.

**Fix.** The two have different limits, so they need different rules.

| Stage | Limited by | Rule |
|---|---|---|
| Buffers | Processor time | Nothing is dropped. A caller that finds them full encodes them itself |
| Queue | The disk, for which no read may wait | Each class has its own 16 MiB, and a stream may queue only as much as its class has left |

A share of the buffers per identity was not built: a reader could then hide its own reads by exceeding it.

**Failed attempt.** With only that rule, `TestSlowDiskDropsOnlyRecordsOfTheLargestStreams/granted` still failed. Each pass queued a `gap` for the owner, and those markers used up the owner's share.
A company now has one marker in the queue, and later losses add up for the next.

**Tests.** That one, and `TestFullBuffersLoseNoRead`. The test of allocations expected 1,000 dropped reads, and now expects their records.

**Cost.** While the encoder is saturated, any read can wait for its passes over 10 MiB. A stuck disk holds up to 48 MiB instead of 16, but one stream only 8 MiB.
