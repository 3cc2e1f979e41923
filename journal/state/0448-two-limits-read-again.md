# Two open limits, read again

A second model read the arguments of journals 238 and 342, and changed no code.

**Renewals by v0.1.0 of an external CA's certificates.** No narrower cover was found.

| Cover | Why not |
|---|---|
| The IDs in the log's signer records under that CA | A workload that only read has no record |
| Every untraced series, but only for a CA that predates the upgrade | Those are the very CAs in question. It ends, for good, every workload that an earlier release enrolled, and every operator that one renewed, which can include the revoker |
| Renewals of an untraced series end after some time | Every such workload would enroll again, with or without a revocation |

**Variable names of `exec`.** The argument holds: the same key, name and arguments are an attack for one command and the intended use for another.
