# The script of known-1 depends on where the split falls

It had passed on an earlier commit and then failed again, so a model checked for a regression. There is none: the script fails if the split leaves three members behind four, which
[313](../request-path/0313-reads-during-a-split.md) shows to be unreadable. Whether a block is in transit at that moment is chance.

| Commit | Runs that fail | The three members' lag |
|---|---|---|
| d488210 | 2 of 4 | 1 block in a run that failed, and 0 in one that passed. The other two logs were not kept |
| Current | 5 of 5 | 1 to 3 blocks |

In the runs that failed, 5 to 23% of the gets of keys written at the split failed. No get of another key failed, and no read was stale. Their median was 2 to 527 ms, and their p99 1.1 s. `status` exits with 6.

The scripts of the other admitted halts show what the README says:

| Script | Result |
|---|---|
| known-28 | Two of four replicas start with a second issuer down. A put fails after 40 s. A read succeeds 0.4 s after the restart without that address |
| known-30 | The returning replica stays a candidate while the cluster serves. It serves 3.5 s after the documented restart |
| leads-5 | No write for the 47 s observed. A put succeeds once the replaced member starts. Its false alarm is fixed ([742](../membership/0742-false-alarm-about-a-replaced-member.md)) |
