# One liar made `backup create` fail

Found by a model tester. v0.4.0 has it too.

**Symptom.** A member that voted with an interim key attached 450,000 empty certificates to its checkpoint signature. The command could not decode the certificate that it had assembled.

**Cause.** Such a member's chain is in its signature, so nothing verifies the separate one, but `assembleCertificate` copied it. It also copied unknown fields of every chain.

**Fix.** The certificate holds only the verified certificates.

**Test.** `TestCheckpointCertificateHoldsNoUnverifiedBytes`.

**Cost.** None.
