# A replica fetched snapshots without end

**Found by** a model tester (`operator2-1`). With 2 million keys, 2,300 writes a second and a link of 200 Mbit/s, a replica that had been down for a minute installed a snapshot every 85 s and never served.

**Cause.** Sources pinned the checkpoint, but kept only 96 MiB of log, about 40 s of that load. Random writes change every chunk, so no round was shorter than the last. And had the log been there, the rule for
a lag of 2 s would have started another transfer beside it.

**Fix.** A replica states the block after which it needs the log. Its peers keep that log up to twice the size of the state, which suffices while the writes take less than half of the link, and up to an eighth of their memory.
After a snapshot, the log gets as long as the transfer took to reduce the lag by an eighth, again and again.

| Attempt or option | Verdict |
|---|---|
| Keep the log at the sources that served a part | In the simulator one source served them all, because the others had released the checkpoint. C1 needs f+1 with the log |
| Spool blocks at the receiver | It cannot verify those of later epochs yet |
| Serve the log from the WAL | No limit by memory, but a second path for reading, serving and confirming blocks |

**Cost.** One field in `Status`. A liar can make every replica hold that much more log. **Limit:** a transfer whose writes exceed an eighth of the memory still repeats.

**Tests.** `TestC2TransferThatOutlastsRetainedLogIsTheOnlyOne` did not catch up within a minute without the fix, and gets one snapshot with it. `TestC2LeaseKeepsLogInProportionToState`.

**Open, not attempted.** Serving the log from the WAL would also let a liar keep purged values on every disk, and lengthen every restart. `TestReplicaCatchesUpIfWritesOfTransferExceedLeasedLog` is expected to fail. With `MaxLeasedLogBytes` of 128 KiB and 200 KiB of writes a second, the replica installed nine snapshots in 29 s without catching up.
With the default, it needs one. The test stops at the third, to stay short. Its first version had a smaller state and stopped at the fourth, 85 ms before the replica would have caught up.
Runs with up to about 110 blocks per transfer all caught up, probably helped by the window of 64 blocks; two with about 130 did not.

**A test that relied on the bug.** The harness's case `forged snapshot` needs a wiped replica to ask the liar for a part. With a single transfer it did not in 4 of 32 runs, probably because repeated transfers had given it
further chances. Three wipes still failed in 1 of 60 runs, and overloaded two cores. Now two of the three sources forge their parts, so the first that is asked always does. The assertions are the same.
