# The memory of a large replica

**Problem.** A replica had 9 GiB under `consortium`, where the target is 4, and a collection took 2 to 8 CPU seconds. The key index was the suspect.

**The index is not the cause.** With 5,000,000 keys, 20,000 namespaces and 200,000 sessions, but no watches or connections, `BenchmarkFleet` has 1.1 GiB of live heap. The collector scans 0.2 GiB of it, in 2.3 to 2.8 million objects. A collection took 0.4 to 1.2 CPU seconds, depending on the machine's load. The index's leaves have no pointers.

A real replica of four had 1,000,000 keys, 20,000 sessions, 100,000 watches, and an offered load of 1,000 reads and 1,000 writes a second. It had 1.8 GiB resident and 750 MB live:

| Part | MB | Grows with |
|---|---|---|
| Digest cache | 128 | Nothing more |
| Key index | 124 | Keys and versions |
| Overlays | 95 | Nothing; bounded |
| Blocks and received frames | 100 | Nothing; bounded |
| Subscriptions | About 45, and about 30% of all objects | Watches |
| Change index | 22 | Retained changes |
| Scopes | 20 | Namespaces |

By extrapolation, the whole fleet has 2 to 2.5 GiB live, and subscriptions are most of its objects. That was not measured.

**The rest was headroom.** The limit that grows with the scanned heap (1220) also applied to the base of twice the live heap. So a fleet's replica took three times its live heap or more, however little it allocated. Now the base stays at 1 GiB, or half the live heap, and only frequent collections raise it. The interval that counts as frequent grows with the square root of the scanned heap, and no longer in proportion.

| A program with 0.9 GiB of live pointers that allocates 30 MiB a second, for 7 minutes | Peak resident, GiB | Collections | Their CPU seconds |
|---|---|---|---|
| Before | 4.9 | 4 | 4.9 |
| After | 2.9 | 7 | 6.3 |

That is one run each. No replica of the full size has run with the change.

**Not done.** A session's identity is in memory up to three times: in the chain cache, the signer cache and its `Reader`. The last copy, about 350 bytes, is new, and the price of 2340's locality.
