# Certificate login used a leaf's first chain

A model tester found it (clients1-1). After a file's chain was corrected, every login with that leaf stayed 403.

**Cause.** The search for the leaf began at the oldest held certificate.

**Fix.** It begins at the newest.

**Cost.** None.

**Test.** `TestAgent/Healthy/CertificateHistory`.
