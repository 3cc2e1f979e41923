# Each revocation scanned all revoked certificates of its company (`fix4-22`)

Found by a model tester of 1780, whose regression it is. With 400,000 revoked fingerprints, ten revocations of workloads a second cut another company's puts to a third or less.

**Cause.** After a revocation, each replica looked for a new revoked certificate, on the node's loop and without a charge. After that of an ID it found none, and so read them all.

**Fix.** The scan ends after 256 records, and then assumes a revoked certificate, which is the safe side for a rebuild.

**Rejected.** Letting execution report revoked certificates: a start and a snapshot would still need the scan.

**Test.** `TestRevocationOfIDScansFewRevokedCertificates`.

**Cost.** For a company with more than 256 revoked certificates, every revocation has the cost that 1780 names for a certificate's.
