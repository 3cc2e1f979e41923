# An independent test of succession (M11) and retention (C10)

A model tester who wrote neither [2201](../recovery/2201-one-retention-invariant.md) nor [2202](2202-succession-in-execution.md) read both changes, and ran unchanged replicas, issuers and clients as separate processes.
Faulty and removed members were unchanged binaries too, started from earlier disk images.

## Finds

| Find | Cause | Repeats |
|---|---|---|
| Five members remove one beside a stopped voter. The removed company and one faulty member then make that voter install a forged snapshot, and the three correct members of four halt | `lacksIntersection` compares the ended and faulty voters with 2q-n, but not with c. Among 3f+2 they are exactly c, and the voter's own echo completes c+f | 2 of 2. Service resumes if the removed company stays away |
| A candidate crashes after it has sent its first INSTALL-KEYS. The next removal does not wait for it. The removed company and one faulty member confirm forked blocks to it, which have a retired key's vote. It moves its disk aside, and the three correct members of four halt | `CanMislead` looks for lagging members only among the earlier list's voters, and this one is a candidate there | 2 of 2. Service resumes without that contact |
| Six members approve a seventh, and two voters stop later. The other four serve until the candidate starts, and then halt until a stopped voter starts | The hand-over needs five of the six. The deleted check of the candidate had also protected availability | 2 of 2. v0.5.0 serves |

**Why the model passed.** The six controls of the default run each find their violation. But its property for confirmations counts only corrupt members, although its adversary also controls the removed ones.
With those counted, it reports a forged confirmation for five voters, and for no other list of the default run. With the lower of 2q-n and c as the threshold in `lacksIntersection`, it passes again, but the control "addition and then removal" no longer forks four voters. It also assumes that a promoted candidate has left the earlier list.

**Wrong guesses.**

- That six members could never repair the loss of two, because only one can be expelled. The other is then removed directly.
- That a replica could log a list and lose its start in a crash. It syncs the decision of a barrier before it executes that (O5).
- The first attempt at the second find failed, because the images lacked a block that the candidate had.

## Without a find

After each step, a put had to be saved within 60 s, and a get had to return it. That checks one key, and no concurrent history.

- 130 random steps among 4 to 8 members: add, remove, expel, return, a new root, a wiped disk and a restore, also with expelled members. Where f allowed, voters were stopped during the step, and others were stopped when they started again. The replicas installed 53 snapshots. Two runs ended at an occupied port, and one on a full disk.
- Lagging replicas that had lost their state store, with exactly q members running: one of four, and two of seven at once.
- Clusters of four and seven that mixed v0.5.0 with this build through a replacement, a new root and, among seven, a removal. Both builds compared checkpoints. Then lagging replicas of either build, going back, and the switch beside a candidate and a stopped voter.

With six voters, two that lag beside two that are stopped still halt, which is known issue 50.

## Smaller observations

- Among six, adding first and then removing ends with seven members, one of them expelled. `member remove` then prints "already removed" and exits with 0. The guide now says to remove first.
- A candidate that waits for a lagging voter repeats its command in four blocks a second, and logs no reason.

## Not tried

- Whether the forged snapshot spreads: that voter and the faulty member are again c for the next replica that lags.
- A member's first keys under a new root among 3f+2, which pass the same comparison as the first find.
- Reads beside an expelled member on wide-area links. `selectFirstMembers` and `countSpareLinks` take f voters for spare, which leaves fewer than q.
- Byzantine statements of checkpoints beside crashes and rebuilds, and damage to the catch-up point.
