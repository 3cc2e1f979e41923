# Replicas never caught up on a member list without a committed block

**Found** by a model tester (`known-13`). A client saved a new list before it had a quorum. Replicas that started on that file needed f+1 of its voters to confirm
the barrier, and the only others that had executed it were down or removed.

**Options.** Accepting the barrier from the previous list's voters would also repair files that are already saved. But a replica with a current trust file would then again depend on
the fault bound of an old list, which that file exists to end. So the list is withheld instead, as it already was from peers.

**Fix.** One version number, `confirmedListVersion`, decides what peers, clients and the trust file get. A removed replica executes no later block, so it
also accepts f+1 statements of one. Reads are held meanwhile, since no client could verify them.

**Cost.** Reads wait for one commit after a change of the list.

**Test.** `TestR7ListIsNotSavedBeforeItHasCommittedBlock`.

**The script's set-up** holds a candidate's INSTALL-KEYS back past its crash. The fix of [201](../recovery/0201-right-disks-put-back.md) made peers drop that command when its sender's connection closes, and the set-up then failed in 8 of 9 runs.
The first suspicion was a request lost by the new rules for forwarding; traces showed that it reached all three voters and left their queues at the disconnection. That rule protects a previous disk that may be put back, and a
candidate has none, so it now applies to voters only. The unedited script then passed in 6 of 6 runs.
