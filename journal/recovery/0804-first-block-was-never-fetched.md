# A replica never fetched the first block

**Found by** the simulator, in 1 of 5,233 new seeds (7003158 at 2a7b3b8). A cluster of four halted for good. The code is that of v0.3.0.

**Cause.** A replica leaves blocks to the log's catch-up while it does not know the confirmed sequence number, and took 0 for "unknown". A Byzantine member and a correct one had stated block 1. The first then stated 0, so no catch-up started, and the replica never fetched the tip that every quorum needed its vote for.

**Fix.** "Unknown" means fewer than f+1 statuses.

**Wrong guess.** The first directed test passed without the fix: with several blocks, the first arrives as an ancestor of a later one.

Ten other seeds failed because the simulator's check of distrusted keys did not know that its adversary now steals retired interim keys. That check now counts them as stolen. It does not tell which key was distrusted, so it is weaker for a member that has ever had an interim key.
