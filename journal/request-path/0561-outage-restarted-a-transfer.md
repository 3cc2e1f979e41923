# An outage of over 5 s restarted a snapshot transfer

**Found by** a model tester (`core3-4`), as a remainder of [555](../recovery/0555-reconnection-ended-a-catch-up.md). With its links down for 6 s in every 18, a replica received 772 MiB for a state of 150 MiB, and never served.

**Cause.** A transfer without a connected source ended after 5 s. The next one took the newest checkpoint, in which random writes had changed nearly every chunk.

**Fix.** A transfer's timeouts stand while at most f members are connected. The sources keep the checkpoint that a member's last status names, and the log after it, for a minute.
Preferring the staged checkpoint in the next choice was the alternative; it would need the same lease, and a rule against a checkpoint that only liars serve.

**Cost.** A replica that dies in a transfer leaves one checkpoint and the later log held for a minute instead of 15 s. A longer outage still restarts the transfer if that checkpoint is not among the newest three.

**Test.** `TestC2TransferOutlastsLongCut` fails without either half.

The expected failure `TestReturningReplicaFollowsListsThatItsVotersHaveLeft` relied on the end of a transfer after 5 s, and passed once that transfer could finish. Its replica is now cut off while the members are replaced.

**A remainder** (a model tester, `fixes17-1`). An outage that drops packets leaves the connections open for 1.5 s, in which a slow transfer counted as stalled and took another checkpoint.
A stall now needs later statuses of f+1 members, which delays a real one by up to half a second: `TestC2SilentOutageIsNoStallOfTransfer`.
