# Signatures in batches across hosts

**Problem.** A write from one of many hosts has a signature of its own, which every replica verifies alone.

**What a batch can gain.** On an AMD EPYC, in two runs, a signature cost 32 and 34 µs alone, 21 and 22 µs in batches of 8, and 19 µs in batches of 27. At 3,000 writes a second that is at most
0.04 cores per replica. Spacing the blocks ([901](0901-compact-proposals.md)) saved 180 µs per write at 500 a second.

| Option | Result |
|---|---|
| Hold writes until a batch is full | Not built: 8 writes of one company take 19 ms to arrive at the steady load |
| Backups verify when the proposal arrives | Not built: it puts 0.5 ms before each PREPARE, and unverified requests into the queues that time the primary |
| Batch only the writes that already wait for a worker | Chosen: no write waits longer, and it applies when CPU time is short |

A job that finds 8 or more small writes of its company waiting verifies up to 16, and leaves the results in the verifier's cache. Each job still makes its own check, so a batch decides nothing.
It costs a second parse. An identity whose invalid signature has spoiled a batch is left out of all later ones while it has a connection.

**Result.** Seven replicas and 400 hosts with one write outstanding each shared five cores of a machine with a load average of 80. A write cost a replica 227, 241, 266 and 258 µs without batches, and 250, 241, 233 and 227 µs with them,
in alternating runs. The means differ by the expected 10 µs, which is less than the noise: the gain is computed, not shown.
