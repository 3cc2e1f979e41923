# A second reading of ten known issues of v0.4.0

A model reviewer had argued that the brief permits seven of them, and that three have no safe fix. Another model checked each argument against the brief. Rows are those of v0.4.0's list.

## Judged permitted

| Row | Argument | Test |
|---|---|---|
| 2, a split | No side has a quorum, so more than f replicas are unreachable for each, and the brief allows a delay. That the client reaches all seven does not help. With three ahead, the old value may hide a saved write, since two of the four can be liars that signed its receipt. The new one may be followed by the old, from the four and a liar | `TestReadOfLastWrittenKeyWaitsUntilSplitEnds` |
| 6, a hand-over | I doubted this one, because only f of the new list are down. But the barrier belongs to the previous list, of which f+1 are down, and no quorum has yet shown that it ended. Starting anyway gave a stale read (227) | `TestHandOverBesideMoreThanFaultCountStoppedVotersWaitsForOne` |
| 7, a return | The cluster serves throughout, and a candidate is in no quorum. The few voters that the replica still knows may all be liars, so following them is the eclipse that the brief forbids | `TestReturningReplicaWhoseVotersHaveLeftJoinsAfterRestart` |
| 23, audit anchors | The manual promises a bound by a rate. At the brief's 3,000 writes a second, that is 16,000 small records a day, or twice that if each write concerns two companies. Each needs 16,384 ordered operations | `TestAuditAnchorsAreBoundedByRate` |
| 25, 16 digits | The brief has no 32-bit versions, and a restore follows more faults than it tolerates. Dense numbers would let a compare-and-swap from the lost history succeed | `TestVersionAfterRestoreMatchesNoLostVersion` |

The first three keep their scenarios, and now require the wait, and the right answer within 3 or 5 s of the repair.

**A third model, as reviewer, disagreed on three of these.** They are known issues again, and their expected failures run beside the tests above. Rows 2 and 23 stay limits.

| Row | Why | Test |
|---|---|---|
| 6 | Only f of the new list are down, and the manual promised that the cluster keeps serving throughout. A failed attempt (227) justifies an open issue, not its deletion | `TestHandOverFinishesWithoutTheReplacedMember` |
| 7 | The argument covers at most f voters. Since 1702, the replica also waits with f+1 of six, or two of five | `TestReturningReplicaFollowsListsThatItsVotersHaveLeft` |
| 25 | A Vault client such as Spring Vault still breaks after a restore. The argument checked only the brief, while for rows 1, 3 and 9 it counted the manual too | `TestVersionAfterRestoreFits32Bits` |

## No safe fix, but a promise of the manual is broken

| Row | Argument |
|---|---|
| 1, reads of the previous cluster | The two equal logs of 520 hold. File times outside the log could tell them apart, but a copy of the directory changes those, and the current cluster's reads would be archived. A restore promises empty logs |
| 3, an overdue write | The brief allows the refusal, but the manual promises reads on full disks and a final outcome after the deadline. Fewer than q members never prepared the block, so a liar may hold its lock and show it later (206) |
| 9, log time | I looked for a fix outside execution: backups could suspect a primary whose log time advances too slowly. But a liar first leaps ahead by the skew, and its correct successors must then repeat that time too. Saving that leap as credit is the large burst that 250 rejects |

## Not agreed

| Row | Why | Possible fix, not tried |
|---|---|---|
| 13, a slow gateway | "It resembles congestion" was wrong: 1592 fixed the listed case. What remains lets one of the two tolerated liars hold a large write beyond its deadline | Compare the message's rate with what its deadline needs, and move it once to a gateway with fast probes if that cannot be met |
| 22, epochs | The argument counted only routine rotations. One company can end an epoch a second, and each repeats the up to 256 fingerprints of a member that awaits a key. By calculation, that is 700 MB a day at every replica, which nothing removes. The threat model says that such a company cannot halt the cluster | Store each list once, by its digest. Charge the epochs that a company ends to its quota of revocations, except the replacement of its own keys once per interval |
