# Peers recover each member's highest vote

**Problem.** A rollback that the issuers had missed was detected only by a peer that had not restarted since ([226](0226-rollback-without-a-witness.md)).

| Option | Cost per block | Result |
|---|---|---|
| Votes wait for the issuer | A round trip | A lost site then exceeds f |
| Log every received vote | 12 more records | Complete, but a vote in no certificate has decided nothing at that peer |
| **Read the WAL's locks and decisions, and repeat the highest votes in each replica state record** | None | A member that is in no quorum is known as of the last segment start or epoch |

`TestRollbackThatNoRunningProcessWitnessedIsDetected` was the expected failure. A position that no issuer acknowledges within 5 s is now an alarm.

**Limit.** A replica waits for q-1 peers, and the only witness may be among the rest. A replica that is rolled back together with all its issuers therefore counts as faulty.
