# Clients refused a ready replica after its clock was corrected

Found by a model tester, who set three companies' clocks an hour ahead for 5 s each. That ended all service until the next rotation.

**Cause.** During the step, the active key looked nearly expired, so the replica obtained a new certificate for it. It kept binding clients with that one after the correction.
The simulator's clock tests passed because it never recertifies.

**Fix.** `discardFutureCertificate` drops such a certificate with the next periodic status. Connections are bound again with the original one at their next reply.

**Test.** `TestK4CertificateFromBeforeClockCorrectionIsDiscarded`.

**Cost.** None.
