# An added issuer blocked its replica after a restore

**Found by** a model tester (`operator1-6`). The manual said to delete that issuer's data directory, but not to give it the new genesis and trust files. Its replica waited for it, and no message named the cause.

**Fix.** The documented step was wrong, and now names both files. `apply` prints it for a company with several issuers, and the issuer's refusal names its cluster ID. The script follows the old step and still fails; a copy with the new one passes.

**Rejected without a run.** The replica could take such an issuer for one with an empty disk. It would then run with an issuer that serves nobody and detects no rollback (C3), and nothing would show that.

**Test.** None: only text changed.
