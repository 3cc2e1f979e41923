# A second reading of two known issues of read records

**Reads of the previous cluster after an earlier release's plan.** Journal 520 gives two runs with equal read logs in which a get belongs to different clusters. That holds.
One further source was considered: the replica's first `install_keys` in the restored cluster precedes its first answer there. But a replica that was rebuilt from a snapshot,
or whose budget has deleted that entry, sees a later one, and would archive current reads. The records are true, none is lost, and they take a restore against the runbook.
I moved it to the manual, but a review put its expected failure and its row back, because the wrong listing remains.

**A merged `count` is too low.** This stays open. On seven replicas, seven counts of five are the records both of five reads that reach all, and of seven that each miss two.

| Option | Result |
|---|---|
| The sum of the counts divided by q | Never too low among correct replicas, but 7/5 of the truth whenever all answer, and one faulty replica can raise it freely |
| An ID per read | Ends the aggregation, and the reader chooses the ID, so it could make many reads count as one |
| Send each read to every replica | More work per read, and a faulty reader still picks its quorums |

None gives an exact count against a faulty reader. Each replica's own `count`, in `audit reads`, is exact for what it answered.
