# Open: false revocations in a restore, second attempt

K33, after [269](0269-false-withdrawals-by-one-approver.md) and [521](0521-false-revocations-beyond-denial.md). A fix must refuse an invented revocation, and keep a true one that a single honest survivor holds.
`TestRestoreKeepsRevocationThatOnlyOneCheckpointHolds` now states the second half. Two rules were built in `restoreRevocations` and run against both tests:

| Rule | Invented one | True one |
|---|---|---|
| The owner or f+1 approvers must list it | Refused | **Lost** |
| f+1 approvers refute it if their histories are as late as the claimant's ([621](0621-abandoned-locks-hid-withdrawals-from-apply.md)) | Refused | Kept |
| The same, and the liar adds 1 to its sequence number | **Kept** | Kept |

The second rule makes `TestOneApproverCannotRevokeFalsely` pass, but only because that test's liar states its history truthfully. It would also drop what an honest company remembers with `--revoke`. It was not kept.

**No rule exists for the released records.**

1. Silence refutes nothing. A restore follows the loss of at least n-q+1 disks. Those, one honest survivor and f liars are at least q, because 2q <= n+f+2. So they can have decided blocks that no other honest company has seen.
2. The survivor can prove nothing. After a checkpoint it holds the revoked name and a sequence number. The request is deleted, no block contains a state digest, and nobody has signed that checkpoint.
   A certificate of its last block shows that blocks followed, but not their content.
3. So take the same run with another write in place of the revocation, and a survivor that lies. It adds the record to its state, and the other approvals are the same. A rule keeps both revocations or neither.

**Signed evidence is possible for a source from after an upgrade, and was not built.** The state would keep the signed request and its chain with each revocation, and a restore would drop a claim without them.

- A request with its chain took 566 bytes, against 35 for the claim. One can have up to 2 MiB, and a framed one also needs its delegation and Merkle path. So revocations need a signed statement of their own, in the client, the wire format and execution, and a new bound on approvals.
- `--revoke` could name only the approver's own identities.
- The issue would remain for earlier sources, for blocks, grants and suspensions, and for a liar that holds a stolen operator key of its victim.
- Any gap in that mechanism drops a true revocation and gives a thief access. The bug only denies access, names its author in `apply --dry-run`, and the q correct companies can leave that approval out.

**Test.** `TestOneApproverCannotRevokeFalsely` is expected to fail.
