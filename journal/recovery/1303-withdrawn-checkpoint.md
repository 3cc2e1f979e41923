# Two Byzantine members kept a replica on one checkpoint (`quorum-4`)

Found by a model tester, on real processes.

**Symptom.** Two lagging replicas never fetched a checkpoint that correct members served, and no put was saved while the Byzantine members continued.

**Cause.** They listed a later checkpoint as released and as served. The choice read the second entry and the transfer the first. Only a stall led to a lower checkpoint, and this abort was none.

**Fix.** `failTransfer` ends every transfer that its sources fail, and the next attempt takes a lower checkpoint. Rejecting duplicates would have been a special case.
`stalledSequence` also switched off two savings of bandwidth, which a routine release of a checkpoint should not, so that meaning is now `hasTransferStalled`.

**Test.** `TestC8WithdrawnCheckpointLeadsToAnEarlierOne`. Its first version passed without the fix: the replica chose the earlier checkpoint before the third status arrived.
Its case with alternating entries passes without the fix too.

**Cost.** None measured.
