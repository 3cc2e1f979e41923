# Collections at the primary

## Problem

In the full-size run of [3042](3042-what-limits-ten-thousand-writes.md), each replica collected about every 25 s. A collection took 2.2 to 3.3 CPU seconds of marking, and 1.1 to 1.9 of write barriers, for 4.5 to 6.8 million live objects.
The headroom was designed for 100 ms.

| Who collects | Effect on the other six companies, which had no overloaded gateway |
|---|---|
| One backup, in `steady` | Almost none |
| The primary, in `steady` | In each of three collections, 21 to 57% of one second's writes were late for the worst company. No read was. The votes took only 5 to 25 ms longer, so those writes had mostly waited before the proposal |
| The primary, or two replicas, in `mass_rotation` | 60 to 98% of the writes were late, for 1 to 3 s |

## Changes

1. Writes no longer wait behind the primary's reads (3042), and the primary no longer allocates a copy of every body for every backup ([3040](../consensus/3040-the-primary-sent-every-body.md)), which was a quarter of its garbage.
2. The headroom's limit grows with the square of the scanned bytes above 128 MiB, and no longer in proportion. It still ends at a fifth of the machine's memory. Smaller heaps are unaffected.

In `steady` the headroom was at its limit of about 3.1 GB, so about 400 MiB were scanned. On 32 GiB it can now be 6.4 GiB. **By calculation, that halves the collections of `steady` and adds 3 GB to a replica's 5.5.** It was not measured.
`mass_rotation` had 5.3 to 5.7 GB already, and gains little. This trades T24's memory, which was missed anyway, for timely writes. `GOMEMLIMIT` lowers the headroom.

## Not done

| Option | Finding |
|---|---|
| Huge pages for the runtime's metadata | Loads of spans are 60% of the marking and of the barriers. In a synthetic heap of 3 GiB with 6 million objects, `MADV_COLLAPSE` on those mappings cut a collection from 2.4 to 3.0 CPU seconds to 2.0 to 2.4. It needs a search of `/proc/self/maps`, and took 7 ms per huge page |
| More than eight processors | No processor was idle during a collection, but the machine had only half a core left too. It needs a full-size comparison |
| No write barriers in the queue of prefetches | They are a quarter of all barriers. But addresses as integers are not valid Go, and marking would still have to visit those objects |
| Fewer pointers | Of the live objects, sessions and identities are about a quarter, cached namespaces with their grants a fifth, the index's leaves a seventh, and cached change records up to 7%. Flat encodings of the first two would halve a collection at best |
