# Open: one approver can list false withdrawals

**Admitted** in journal 42 (K33). Removed grants, blocks and suspensions now have the same weakness (journal 267). Their owners can undo those, but not a revocation.

**Why no rule is right.** Suppose only one surviving disk holds a true revocation. Its company's approval is the same, byte for byte, as that of a liar that invents it, and all other approvals are equal too.
The state stores a revocation's sequence number, not its signed request, and the WAL that had the request is deleted. So keeping every revocation that an approver knows, and refusing every false one, exclude each other for existing data.

| Considered, not built | Why not |
|---|---|
| Require f+1 approvals, or the owner's | Loses a true revocation whenever at most f disks hold it, and the owner has forgotten it. That returns access to a thief, where a false one only denies it |
| Let other disks refute it | A liar claims a later sequence number than theirs |
| Store each signed request in the state | Proves only future revocations, and the thief of an operator key that was revoked after the source could still sign one |

**What holds.** Wrapping keys, roots and the member list cannot be falsified. Every company sees each withdrawal with its approver in `--dry-run`, and the correct companies are q, so they can leave a liar's approval out.

**Test.** `TestOneApproverCannotRevokeFalsely` is expected to fail.
