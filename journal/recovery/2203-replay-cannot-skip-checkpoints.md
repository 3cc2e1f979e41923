# A replay cannot skip checkpoints (open)

**Problem.** A replica that replays a long log computes and writes every checkpoint in it, so it needs about as long to catch up as it was down.

**Why the obvious fix fails,** by reading; nothing was built or measured. The state digest covers the chunk boundaries, and each checkpoint derives those from its predecessor's: it splits within a budget, and merges small neighbors.
A replica that merged several intervals into one checkpoint would get other boundaries, and stop as diverged (O6).

**Options.**

- Take the boundaries of a certified checkpoint from its manifest, hash the replayed state into them, and compare the digest. That is an installation whose chunks are local, so C10 allows the skipped checkpoints. The overlays of all skipped intervals must fit in memory.
- Make the boundaries a function of the keys alone. That changes the digest, and so needs a new format.
- Count the cost of checkpoints in the choice between log and snapshot. The audit log then has a gap more often.
