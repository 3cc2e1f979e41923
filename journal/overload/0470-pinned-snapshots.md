# Replicas keep a snapshot's state for its reader

Model testers found it (known-31, fixes2-6, fixes5-2). [343](../watches/0343-snapshot-beside-a-writer.md) and [369](../watches/0369-snapshot-beside-changing-keys.md) left it open:
`kv export`, `exec` and `sync` never finished while writers changed keys faster than the link carried them.

**Cause.** A point lasted 1.5 s, and a key keeps ten versions. No order of reads can converge once both are gone before a round ends.

**Fix.** From its second round on, a snapshot asks the replicas to pin the point's state for its identity. A pin is a reference to a version that the store already has.
It lasts while it is read, for at most 10 minutes, and pins may span two checkpoint intervals per company and four in all. The reader's access is still checked in the latest state.

- The first round does not pin, or every `exec` of two keys would hold a checkpoint for a minute. If its list outlasts the point, it leaves the values to the second round.
- Pins are not replicated. An answer "too old" from a replica without one would split the correct members for good, so it refuses instead. The host gives up the point if a direct
  frame has such a refusal and no quorum, and the round continues in later states as before.
- Pinned reads go to all members. Through a relay only q would renew the pin, and one liar among them could end it.
- Pages of changes are read at the point too, only so that the pin does not become idle.

| One run each, on a shared machine | Before, in the testers' runs | After |
|---|---|---|
| 600 ms, 10,000 keys, 1,000 changes per second | Only after the writer stopped | 40 s |
| 400 ms, 20,000 keys, 3,000 changes per second | Only after the writer stopped | 55 s |

The multi-gets of those runs do not overlap. By the code, the testers' proxy hides the delay from the kernel's round trip, so the host takes it for a queue and narrows its window to one frame,
which has room for one full multi-get. That only costs time, and was left.

**Cost.** Two fields in the wire protocol. Up to four more checkpoints in memory and on disk while snapshots contend; their size was not measured. A snapshot in progress can read a value that was destroyed after its point.
Without room for a pin, or after 10 minutes, a snapshot is as before. The same holds if a liar that helped to fix the point refuses later, and the other members evaluated another block and get the first
pinned read only after their 2 s of history.

**Test.** `TestSnapshotCompletesWithMoreContendedKeysThanAPointOutlasts` fails without pins. Its script used to refuse every point; it now lets the state leave the history.
`TestPinnedReadFailsOnlyWithoutAQuorumOfPins`, `TestPinnedPointIsReadableOnlyByItsReaderWhileItHasAccess` and `mvcc`'s `TestPin*` cover the rest.
