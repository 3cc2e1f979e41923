# Subscriptions without pointers

**Problem.** 1,000,000 idle watches cost a replica 0.58 cores, against a target of 0.05. A check skipped a host's subscriptions only while none of them had changed and nobody's access had changed anywhere.
At the target each host has a change in every period, so nearly every check scanned 100 subscriptions. Each was also an object with four pointers.

**Decision.** Subscriptions, topics and names are records in tables, linked by index. A subscription is either in its namespace's list or in its host's list of *recent* ones, and a check scans only that.
A change of the key or of the namespace's access moves it there. A revoked ID ends the summary of only the hosts that have its sessions, which also removes the limit of 4,096 remembered IDs.
A change of access to all namespaces still has every subscription authorized again.

Topics are found by a seeded 64-bit hash. Sharing a topic between two colliding names could hide a change, so the name is compared and the second one refused. Chaining would add code for a case that one replica in a million meets.

The first authorization of a subscription now reads the changes since the host's cursor. If there is none, the member sends no hint (journal 2480).

**Measured** by `BenchmarkCheck`, with 10,000 hosts of 100 watches, alternately three times on three cores of an overloaded machine.

| | Before | After |
|---|---|---|
| Heap per subscription, with a name of 50 bytes | 406 bytes | 247 bytes |
| One garbage collection | 297 to 401 ms | 12 to 60 ms |
| Check of an idle host | 244 to 327 ns | 142 to 231 ns |
| Check that scans all 100 | 26 to 33 µs, after any change or revocation | 11 to 21 µs, only after a change of all access, a revocation on that host, or an older cursor |

The replica's whole cost with 1,000,000 watches was not measured again.

**Spreading.** With independent requests, a widely watched key is hinted to 2,500 hosts per round instead of 400, so the last of 10,000 gets its hint in the fourth round.
A host that waited for its turn used to count as busy if it had had any hint lately, which at the target is every host. One change of that key would then have slowed all hints. Only a recent turn for such a key counts now.
