# Read records could be missing without a `gap`

**Found by** a model reviewer (the first, left open in journal 1532), and by reading (the second).

| Loss | Cause | Fix | Test |
|---|---|---|---|
| The budget deletes a stream's last segment | A `gap` precedes the stream's next segment, and there was none. After a restart, the stream was unknown | An empty segment is created before the deletion | `TestStreamWithoutRemainingRecordsHasGap` |
| A damaged frame hides the rest of its segment | Only a follower compared what it had read with the segment's length | `audit reads` does too | `TestDamagedFrameLeavesGap` |

**Cost.** One empty file per emptied stream. A torn frame after a crash now shows a `gap` before the `restart`.
