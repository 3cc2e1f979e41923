# Mechanisms that were written more than once

**Problem.** A model reviewer found several copies each of six mechanisms. A text search for each one's idiom listed them.

| Mechanism | Copies merged | Now in | Left separate, and why |
|---|---|---|---|
| Token bucket with debt | A host's retry budget; the scheduler's time budget | `base/tokenbucket` | Ordinary limits already use `x/time/rate`. The three in `state` are stored records on log time, which can move back, and released blocks must replay. The signature budget counts whole checks and is refilled by blocks |
| Backoff | Four loops; three sleep helpers | `base/retry` | The doublings in `internal/core` are one expression each, and take their jitter from the simulator's random stream |
| Write and rename | Configuration files, the agent's credentials, backups | `base/atomicfile` | `diskfile` uses Pebble's file system for crash tests, which `client` must not import; the issuer's seal now uses it. `sync` overlaps the syncs of many files |
| A quorum's k-th value, medians | Eight | `base/orderstat` | The harness's reports |
| Two-generation cache | Signatures, authenticated requests, committed digests | `base/generational` | |
| Fair queue | None | `base/fairqueue` | They are different algorithms. The mempool orders by virtual finish time, `admission` serves the newest waiter in an overload, and the agent's is a FIFO semaphore. The gateway's bulk queue could use `fairqueue`, at a list element per packet |

An LRU library was rejected for the caches, because it needs pointers per entry and evicts in another order.

**Behavior.** Seeds 1 to 40 gave the same statistics, with 1,754,842 events, before and after the token bucket's change. The other
changes passed their packages' tests and the simulator's. Three details differ: a new seal has mode 0600, a request that is in both
generations of its cache leaves both when a block takes it, and all three caches reuse an evicted generation's memory. Speed was not measured.
