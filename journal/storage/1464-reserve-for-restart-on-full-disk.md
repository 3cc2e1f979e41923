# Open: a reserved segment does not make a restart on full disks readable

**Found by** a model tester ([569](0569-restart-on-full-disks.md)). This entry is a design review; nothing was built.

**Proposal.** Keep one preallocated WAL file that only a start may use, so that its segment and pending votes can be synced on a full disk.

**Why it is not enough.** The WAL cannot tell the pending COMMIT from the records of later blocks. These use up the reserve, and end in the same state: a durable lock whose COMMIT waits for a failed batch. The next restart has no reserve.
`TestOtherKeysAreReadableAfterRestartOnFullDisks` also completes no sync at all, so no reserve can pass it.

**What could work.** A restored lock is already durable, so the core could repeat its COMMIT without waiting for the start's segment. That needs a safety argument for a disk that is older than the issuer's position (C3).
It must also hold beside a mirror whose marker cannot be removed, which relies on that wait ([1459](1459-mirror-with-damaged-inode.md)).
