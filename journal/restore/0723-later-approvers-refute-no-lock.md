# Open: f+1 later approvers cannot refute a locked revocation

The remainder of [627](0627-restore-applied-an-abandoned-revocation.md). An approval marked each revocation from a locked block with a sequence number, and the restore skipped it if f+1 approvers were later.
Two meanings of "later" were built, and run with written WALs of five companies:

| Disks besides the lock's | Expected | A later view suffices | Only a decision at or past the lock |
|---|---|---|---|
| Two have decided another block | Skipped | Skipped | Skipped |
| One has | Skipped | Kept | Kept |
| One has decided the revocation, and a liar another block | Kept | Kept | Kept |
| Two have locked another block in view 1; view 2 committed the revocation on lost disks | Kept | **Lost** | Kept |
| Two have decided another block; the resent revocation committed in the next one, on lost disks | Kept | **Lost** | **Lost** |

The second rule looked safe: one of the f+1 is correct, and lists the revocation itself if that block committed. But a client resends an abandoned write, so a replaced block does not show that its revocation failed.
Both rules were discarded. They give a thief access, whereas the bug applies a revocation that its owner has signed.

**No number of approvers suffices.** Take seven companies. A has locked the revocation as block s, and stops. H decides another block s, and stops. Three correct companies and two liars confirm the resent revocation
as block s+1, and the three lose their disks. The liars approve with a copy of H's history. In a second run nobody lies, and all stop before s+1. The approvals are the same, and every other surviving disk is later than A's.
So a rule keeps the revocation in both runs or in neither.

**Not built: refuting only past the request's deadline.** It would still drop the revocation if the operator repeated the command after its unknown outcome, or if a corrected clock moved log time back (O8).

**The same limit holds for 627's fix.** If the source, or the approver's own disk, is H's, the lock is dropped in both runs. Only lost disks then hold the committed block, as in [268](0268-revocations-that-no-approver-knows.md). The manual now says so.

**Tests.** `TestLaterApproversDropNoLockedRevocation` fails with either rule. `TestRestoreSkipsRevocationThatAnotherApproverHasAbandoned` is still expected to fail.
