# `TestS4TransactionChecksEachKeyInOneFrame` failed once in a full run

The frame held the three key checks that the test expects, and three prefetches of the same namespaces. Only a client's first commit starts those, so a slow member had received that commit's frame after the test had installed its script. 300 runs alone did not repeat it.

**Fix.** The test leaves prefetches out of its count. It still requires exactly three other reads in each frame with a key check.
