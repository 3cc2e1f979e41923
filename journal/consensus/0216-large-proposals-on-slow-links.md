# One large put stalled all writes on slow links

**Found** by a model tester (`consensus-2`). At 20 Mbit/s, 1 MiB caused 11 to 20 view changes, 251 to 508 MiB of traffic and a stall of 13 to 28 s.

**Cause.** Every timeout derived from the round trip of small messages. Backups forwarded the request again every 40 ms, and each view proposed it again.

**Fix (O9).** The transport reports the bytes of a message that takes over 10 ms. While a proposal arrives, the backup's timers stand and it fetches nothing. It states the transfer's
time as disk latency, so backups that already have the block wait exactly when a quorum lacks it.

**Failed attempts.**

- A forwarded request first got the time of its size unconditionally. Two V5 tests then detected a censor after 8.8 s instead of 0.8 s. Now the primary must state that the
  request is arriving. A liar can state that too, within the same budget.
- That time ended while the proposal was still arriving, so the request was forwarded twice: 8.9 MB at the primary instead of 6.1.
- With a clock skew of 2 s, a proposal that takes longer is refused under O8 forever. The default is 30 s, which the tests use.

**Cost.** A slow link cannot be told from a primary that imitates one. Bounding only each message would let a liar pad every block and delay all writes for good, so transfers
have a budget: 20 s per view, restored at a fifth of the time. A lying primary can therefore stall writes for about 20 s once, where it was 0.5 s. A correct one whose link stays
saturated for longer is replaced. The status has two more fields.

**A tester's find.** Six concurrent puts at 10 Mbit/s outlasted that budget, and four failed (`fixes3-4`). The guess was that each view change discarded the progress. A log of the messages
showed 24 proposals for six puts: the clients signed a new attempt every 8 s while a quorum still held the last one. A large frame now waits 40 s per MiB longer.
Repaying the budget for committed client bytes was rejected, since a liar's own workloads could then delay every write for good.

**Result.** The script: no view change, 6 MiB and 2.5 s at 20 Mbit/s; no view change, 12 MiB and 5.1 s at 10 Mbit/s. One run each.

**Tests.** `TestO9LargePutCrossesSlowLinksOnce`, `TestO9SimultaneousLargeWritesRaiseNoSuspicion`, which has the simultaneous writes that `TestV4AllowsTimeToTransferFullBlocks` avoids,
`TestO9PrimaryThatTricklesBytesIsReplaced`, `TestOnlySlowMessagesReportProgress`, and for the tester's find `TestLargeWriteBehindSlowPrimaryIsNotSignedAgain`.
