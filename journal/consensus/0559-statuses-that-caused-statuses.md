# Slow statuses caused more statuses

**Found by** the simulator, once its random seeds had limited links (seed 1100000378 of a draft of that change). Twelve members on 10 Mbit/s exchanged 97,000 statuses a second instead of 6,000,
committed two blocks a second, and did not recover.

**Cause.** The start of a transfer made a replica send its status to everyone, so that the sender learns of its progress (O9). Bytes below 128 KiB/s end a transfer at once, so each report of them was a new start.
On a full link the statuses themselves arrived that slowly. The real transport reports less often than the simulator's, at most 100 times a second per connection; the loop was not tried on real processes.

**Fix.** That status goes only to the sender, at most every 50 ms. Elsewhere, only a new connection and a change of the requested view let a peer cause a status. Neither follows from congestion.

**Cost.** None measured.

**Test.** `TestO9TricklingBytesCauseFewStatuses`.
