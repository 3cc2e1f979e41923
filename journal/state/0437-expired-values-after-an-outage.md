# Reads returned values that had expired during an outage

**Found by** a model tester (`operator2-2`). After a restart of all replicas, 37 of 80 waiting reads printed a value 8 s after its expiry. The same showed after a restore.

**Cause.** Expiry follows log time, and a replica answers as soon as it is up to date, before the first new block. The same holds for as long as reads have a quorum and writes have none, as on full disks.

**Options.**

| Option | Verdict |
|---|---|
| Answer "not found" by the local clock | The answer would no longer depend on the state alone, and a block with an earlier time could bring the value back |
| Refuse a value that has expired by the local clock, as the tester suggests | A primary whose clock is 20 s behind, which is allowed, would block for good every list of a prefix in which values keep expiring |
| The same, unless a block was executed recently | The first block after an outage is often one that was locked before it |
| **The same, unless this process has executed a block that it first prepared in the last 5 s** | Kept |

A replica that first sees an old block as a view's tip takes it for new. But f+1 correct members prepared it earlier, and one of them is in every quorum of answers. A frame that is asked again as of a
state from before the outage ended is refused too.

**Cost.** Without a quorum for writes, a value that has expired meanwhile, and the lists that cover it, cannot be read. An expired value can still be read for up to 5 s plus two timeouts ([553](../request-path/0553-slow-disks-blocked-lists-of-expiring-values.md)) and the clocks' skew.

**Tests.** `TestO8ValueThatExpiresDuringOutageIsNotRead` and `TestO8PrimaryWhoseClockIsBehindBlocksNoRead`.
