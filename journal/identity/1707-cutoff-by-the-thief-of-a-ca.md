# The thief of a CA revoked all future operators (`fix4-23`)

Found by a model tester of 1788. v0.4.0 has it too.

**Symptom.** After one write by the thief, every operator that the root created was refused, so the company could not revoke the CA.

**Cause.** A cutoff may not cover its signer, which should keep a stolen key from covering a later operator. But a CA chooses the first issuance of what it signs, and a root's operators are backdated by 30 days.

**Fix.** Under revision 4, a cutoff of operators needs a certificate that the root itself has signed. The command's help already told users to take one.

**Rejected.** The tester's limit of 30 days before log time: it still allows for the clock skew, so a thief that renews its cutoff covers each new operator. Comparing the cutoff with the CA's date: a signer's record does not keep it.

**Test.** `TestStolenAuthorityLocksOutNoOperator`.

**Cost.** A renewed operator cannot set a cutoff of operators.

**Open.** Protocol version 1, and a cutoff from before the switch. A new root ends both.
