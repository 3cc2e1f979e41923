# Open: reads are late in the first seconds of a surge

`TestSurgeOfManyHostsKeepsGoodputFromItsStart` expects 654 reads on time, and gets none. The known issue blamed long frames. A model tried these limits, and kept none.

| Limit of a frame's length | Reads on time | `TestSurgeOfManyHostsKeepsGoodput` |
|---|---|---|
| It starts at 3 | 0 | Passes |
| Twice the previous frame, while replicas report a queue | 0 | Fails |
| Twice the previous frame, always | 0 | Passes |
| Always 3 | 1 | Fails |

So long frames are not the only cause. A host serves its oldest reads until it has seen an excess for three samples, and those are late by then.
An earlier deferral is untried. It must not take a stall or a starting loop for an overload ([1001](1001-one-backpressure-rule.md)).
