# 1150: Reading a CSI volume at one point

**Problem.** The provider listed each prefix, and then read the values in a later state. A model tester ran 100 transactions that each
added a key and named it in another. In each of two runs, 26 of about 1,000 mounts held only half of one.

**Options.** Only the last was built, so the others have no measurements.

| Option | Assessment |
|---|---|
| List again after `GetMany`, and repeat if the lists differ | Does not finish while keys are added faster than two round trips |
| `ReadSnapshot` for each prefix | Each has its own point, and named keys have none. It reads a whole large prefix before the limit of 256 files applies |
| Take one point (R9), and send all lists and the multi-get at it | One more round trip for a volume with a prefix, at any write rate |

**Decision.** The last, as `Session.GetSelection`. If the point expires, it repeats with a pinned one. A volume without a prefix still takes one read.
`TestProvider/ConcurrentTransactions` failed 3 of 3 runs before, within seven transactions, and passed 3 of 3 after.
