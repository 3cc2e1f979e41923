# Open: a bulk read stays unanswered after a repair

**Found by** the simulator, in 2 of 9,471 new seeds (930003988 and 930006326). All correct replicas serve and writes are saved, but one host's read is not answered within the limit for convergence. In the first seed,
a list that began before the repair holds the lane of bulk reads for over 7 s. A liar sends only pongs. The three correct members answer it twice, 2 s apart, and it does not complete.

**Cause.** Not established. The frame's timeout, which doubles, and its lifetime have grown during the faults, and each step may wait that long for the liar. Both seeds pass at 3cd96b3 and fail at 325cb0f, but any change of timing changes what a seed does.

**Wrong guess.** That the expired frames of [480](480-transfer-beside-faulty-members.md) kept the retry waiting. A change to their count seemed to fix both seeds, because the check searched for a word that a run of one seed
never prints. The exit status showed otherwise, and the change was undone.

**Test.** `TestBulkReadBesideSilentLiarResumesSoonAfterRepair` is expected to fail. A change of timing can make its seeds pass without a fix, so the cause needs a scripted test.
