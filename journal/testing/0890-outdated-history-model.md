# A history checker's outdated model

Two model testers ran an earlier tester's history checker, and got violations about expiry, undelete, reads and the change log. These could have been wrong answers.

They reproduce in 25 s without a fault: 108 violations at a2430c3d, and 95 at v0.3.0. The model predates three features of rules revision 2.
With all three added, the same two histories have no violation, nor has one of 150 s with 23 faults. The checker still detects its ten mutations.

| Feature | Commit | Kinds of violation without it (a2430c3d, v0.3.0, with faults) |
|---|---|---|
| An undelete starts `delete_version_after` for a live version without an expiry | 9d0712a6 | 10, 7, 9 |
| A repeated version number counts once | 79d197c4 | 1, 1, 1 |
| A delete logs the expiry of a version whose timer has not fired | d5814a46 | 0, 2, 0 |

The other violations followed from these. A read showed a deletion time or last change that the model lacked. A write with an unknown outcome
matched no simulated one, so the model lacked its keys, and a list differed. `docs/guide/data-model.md` stated only the first feature, and now has all three.
