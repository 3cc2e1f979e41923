# Equal requests of two hosts had one audit ID

**Problem.** A read's ID (2341) was derived from the digest of its request. That covers a number, a session number and the reads, and each host counts both numbers from 1.
So two processes of one identity that read the same keys sent equal requests, except the first, which carries the random host key. `audit --follow` merged their reads, and its consumers are told to deduplicate by ID.

A model tester found it by reading, and confirmed it on `heptad dev`: 100 gets from 10 successive hosts gave 22 lines. The same gets from one host gave a line each.

| Option | Result |
|---|---|
| Start each host's numbers at a random value | About 6 bytes more in each row, notice and decision. Not built |
| Use the channel's ID | It differs between members, so their records would not merge |
| **XOR the digest with the host key** | Equal at all members, random per process, and no byte on the wire |

**What remains.** A modified client can keep its host key and use a request number again on new channels. Each replica records every such read with its time, but the follower merges those within 2 s.
They have the same reader and key. No stateless ID that is equal at all members can prevent that, so the manual now limits deduplication to a minute.
