# `company reissue` left a new root's damaged key file in place

**Found by** a model tester (fixes7-3). `install-files` copied the damage to the host, and the issuer did not start.

**Cause.** The fix of journal 416 decoded the concatenation of all key files, but rewrote only the first.

**Fix.** Each file is decoded separately, and the warning names the damaged one. It is copied to `NAME.damaged-TIME`, and removed once the first file holds its intact keys. It costs nothing.

**Test.** `TestReissueMovesDamagedKeyFileOfNewRoot`.
