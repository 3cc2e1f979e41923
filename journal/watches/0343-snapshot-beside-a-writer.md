# A snapshot failed beside a writer on a slow link

A model tester found it (known-31). `kv export`, `exec` and `sync --once` gave up after 32 rounds, even for two keys.

**Cause.** A round needed the point, the change log and the values in sequence, all within the point's 1.5 s.

**Fix.** A result from a later state counts if its key has not changed since the point, so only keys that change constantly need the point. The next
round reads those first: 256 in the frame that asks for the point, and the rest at the point. Pages of changes are read in eight ranges at once, and
decryption follows the last round.

Two attempts failed. The first read the contended keys on a goroutine beside the page of changes; on a 1 s link the client sent one frame at a time,
so that read came a round trip late. The second put all batches in the point's frame, and failed at 250 ms with 300 keys; by the code, a member skips
a frame's second full multi-get, which is then answered in a later state. The first test passed without the fix, because its writer was idle between a
round's last read and the next point.

| Round trip | Keys | Changes per second | All three commands, one run on a shared machine |
|---|---|---|---|
| 250 ms | 6,301 | 3,000 | Succeed; the script takes 39 s |
| 1 s | 2 | 2 | Succeed; 20 s |
| 2 s | 2 | 2 | Succeeded with the second attempt, which reads so few keys alike; 36 s |
| 1 s | 6,301 | 3,000 | Succeed in one run (90 s); another was stopped after 100 s |

**Cost.** It still fails if more than 256 keys change in every round and the link cannot carry the rest within 1.5 s. That needs replicas that keep a
state for as long as a reader wants, which was not tried.

**Test.** `TestSnapshotCompletesBesideAWriterThatOutpacesItsRounds`. `TestSnapshotCompletesWithMoreContendedKeysThanAPointOutlasts` is expected to
fail.
