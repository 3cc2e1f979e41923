# Open: a rollback that nobody witnessed

**Known** since [09](../testing/0009-directed-tests-and-mutations.md). A disk that is rolled back within the last report, together with the issuers' disks, or while they are cut off, passes C3.

**No fix exists within the fault model.** Such a replica sees exactly what it would after an ordinary restart at the earlier point. Only a peer that received its later votes knows better, and that peer may be
slow, restarted or lying. Each way around that breaks another promise:

| Attempt | Why it fails |
|---|---|
| Wait for all peers, or have them store the highest vote | One stopped peer blocks every start. With q-1 peers, the only correct witness of a quorum can be among the rest |
| Install new keys at every start | After a restart of more than f replicas, no quorum can order them |
| Send a vote only after the issuer has stored its position | Covers two of the three cases. An issuer's outage then stops the member's votes at once, and three of them halt the cluster |

So the member counts against f until its next keys are in force, at most one rotation interval.

**Test.** `TestRollbackThatNobodyWitnessedIsDetected` is expected to fail.
