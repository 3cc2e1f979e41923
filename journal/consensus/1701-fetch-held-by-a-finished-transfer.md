# One identity's flood of writes deposed correct primaries (`listed-5`)

Found by a model tester, with four replicas and the flood on two cores.

**Wrong guess.** The report and I both assumed that forwarded writes wait too long at a saturated primary, and that the deadline had to grow.

**Cause.** A build that logged each backup's pacemaker every 40 ms showed otherwise. Before the two suspicions that I read in full, two backups stood at one block for 400 to 500 ms, while the third prepared further ones.
A large message whose verification takes over 10 ms counts as a transfer, for up to a second after its arrival. Meanwhile a backup fetches no block, because the bytes might be its proposal.
That also held for a compact proposal that had arrived and lacked a body. The pacemaker, which knew that the proposal had arrived, kept running.

**Fix.** `isBlockInTransit` waits for the primary's bytes only until the block's proposal has arrived. No deadline changed.

**Test.** `TestO10EarlierTransferDelaysNoFetchOfCompactBlock`. Its first version passed without the fix, because the backup got the block from the log once the others had committed it. Now the quorum needs that backup.

**Script.** On a loaded machine, 3 of 4 runs had a suspicion before the fix, one of them with view changes. None of 6 had either after it.
