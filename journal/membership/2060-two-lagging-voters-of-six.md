# Open: four running voters of six halt if two of them lag

Found by a model tester, because the reproduction `member-3` failed in its set-up. A regression of [1702](1702-liars-under-a-smaller-past-list.md), which had named only missed removals as its cost.

**Symptom.** Two of six voters miss one put, two others stop, and the first two start again. On real processes no put was saved until a fifth voter started, in 2 of 2 runs. v0.4.0 saved one within 5 s in both.
A simultaneous kill of four and a restart of two can leave the same state. With at most one voter down, 42 restarts of four killed replicas all resumed.

**Cause.** f+1 members that are ahead keep a restarted replica from voting (C4), but it fetches their block only on n-q+1 confirmations (C1). Among six, those are two and three.
By reading, the halt needs more than f voters down, and nine voters have the same gap.

**Not fixed** for longer lags; 2009 fixes those of a few blocks. I tried no code, except that the test's put is saved with a confirmation size of f+1. That size reopens 1702: a replica cannot tell a current list of six from a past one.

**Test.** `TestTwoLaggingReplicasOfSixCatchUpBesideTwoStoppedVoters` is expected to fail, and requires a saved put once a fifth voter runs.
