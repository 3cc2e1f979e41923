# Open: a restore loses what no approver knows

**Admitted** in journal 42 (K21), in two parts.

**A revocation that no approver knows.** No fix exists. A saved write needs q disks, and a restore is for the loss of more than f, up to all. Take two histories that differ only in one revocation after the source, and lose every
disk that has it. The remaining inputs are equal, so any procedure gives both the same result: it keeps the identity in both, or revokes it in both. Revoking every identity would be safe, but names are revoked for good.
Writing revocations to the issuers too only adds disks that can be lost. `--known` and `--revoke` take what survives elsewhere.

**The old cluster keeps running.** The manual overstated this. The restored cluster serves only when q companies have applied, and `apply` archives a company's disk. Those q share f+1 members with any quorum of the old
cluster, one of them correct. So both serve only if more than f companies are faulty, or put archived data back. Before that, the old cluster's writes are lost like any after the source.

**Test.** `TestRestoreKeepsRevocationThatNoApproverKnows` is expected to fail.
