# A delayed commit shortened the previous password's period

**Found by** a model tester as a lead, and confirmed on four replicas.

**Symptom.** Two disks were full for 12 s from just before a publication. With a period of 20 s, the previous password ended 8.6 s after a consumer had last read it.
Two earlier runs showed no delay, because a small publication fits the WAL's preallocated space. A value of 300 KB does not.

**Cause.** The period counted from the block's time, which the primary sets at its proposal. Reads return the previous value until the commit.

**Failed attempt.** Each rotator waited one period from its own first read of the publication, for at most 2 more minutes. That fixed the run above, but `TestNoLoginFailsDuringFaults` then made no rotation within 30 s in one of four runs: each kill of a rotator restarted its wait.

**Fix.** A publication marks its record as unconfirmed. A rotator that reads it writes it again, and the period counts from that write, which follows the commit. Without that write it adds 2 minutes, since the store refuses reads of a key whose write is overdue (W7).

In the same run, the password now ends after 20.9 s.

**Test.** `TestInvariantsHoldWhileOperatorChangesStore` delays commits, and fails without the fix.

**Cost.** A third write per rotation, and one more read in `rotate`. The record's ten versions cover about three rotations instead of five. `status` shows the due time without the commit's delay.
