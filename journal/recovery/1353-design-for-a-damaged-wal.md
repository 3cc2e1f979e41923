# A design for a damaged WAL, key file or OWNER

**Not implemented.** [Mirrors](../storage/1450-mirrors-of-the-wal-and-keys.md) fixed the bug instead. Before them, any damage to these files moved the disk aside.

## WAL

1. The reader skips to the next valid frame, and reports the first index after the last damage.
2. The replica keeps its vote only if a voting state, a replica state, a lock (or a segment's start) and a decision all follow that index. Otherwise C5 applies.
3. The rebuild follows parent digests from that decision to the checkpoint, and fetches each missing block by `BlockRequest`, which released peers serve. Rebuilding replicas serve their intact blocks.
4. The fetched blocks pass to the next node in memory, which logs them after its position check.
5. The replica state gains the last decision, and is repeated periodically. A clean stop starts a segment and saves a copy of it, because a damaged last frame cannot show that it held only repetitions.
6. A scrub reads the segments while the replica runs. On damage, it raises the alarm and starts a segment.

**Safety.** Each of the four records supersedes all earlier ones of its kind, so the replica resumes with the votes, lock and recovery state of an intact disk. Blocks are verified by the hash chain from
its own decision, so one source suffices and no quorum shrinks.

**Traps.**

- Votes and a lock do not suffice. A fetched decision can lie above the lock and have been confirmed to a client, so its loss would allow a stale read (O5).
- A rebuild that appends records brings an old disk closer to the issuer's position (C3).
- A lost decision merges two chains in the served log, perhaps across a barrier.

## Keys and OWNER

Store each key in a second directory too, and erase that copy first. An earlier release would not erase it.
Rewrite `OWNER` only if the replayed state has this cluster's ID and the disk holds a key that is in force for this member. A certificate proves too little, because a restored cluster has the same roots.
