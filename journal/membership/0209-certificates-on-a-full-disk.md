# With f+1 full disks, reads stopped when the certificates expired

**Found** by a model tester (`known-22`). A new signing key needs a file, so no rotation was possible, and clients refused the expired bindings.

**Wrong guess.** Reserved key files would pass the script, which rotates every 10 s. At the default of 15 minutes the WAL or the checkpoints stop first, and then no INSTALL-KEYS is ordered.

**Fix.** Half an interval before its expiry, a replica has the issuer certify the active key again, and binds clients with that certificate. It needs no disk and no quorum. The log alone
decides which key counts, and a stolen key still cannot obtain a certificate.

**Cost.** A key that cannot be replaced answers reads beyond two intervals, as it already voted. The alarm about overdue keys is unchanged.

**Test.** `TestReadsOutlastCertificatesOfKeysThatFullDisksCannotReplace`.
