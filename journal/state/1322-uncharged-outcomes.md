# Outcomes of refused writes count toward no quota

Open. A model tester's reproduction revokes names for 15 s under a quota of 128 KiB. Only 190 revocations are saved, but the state grows by 1.6 MB. By reading, the rest is the outcomes of the refused requests; the backup was not broken down by table.

A refusal needs its outcome, because a replayed copy could otherwise succeed after the client has reported a definite failure (W2). A fix must refuse at admission, before the request is ordered, and keep a reserve for revocations. That was not attempted. Outcomes are bounded by the request rate, and end two minutes after their deadline.

Test: `TestOutcomesAreBoundedByStorageQuota`, expected to fail.
