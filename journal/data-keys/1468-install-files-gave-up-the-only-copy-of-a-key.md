# `install-files` gave up the only copy of a key

A model tester deleted the encrypted wrapping key in the company's directory, and renewed the CA. `install-files` could not compare encrypted files, and advised removing the host's previous file once the issuer was ready. Readiness shows only that the issuer has the published key, so the advice lost the key of all existing values.

An encrypted block now repeats the `Public-Key` header of the wrapping key in the clear. The script advises removal only if every block of the previous file has that header, and the directory has each of them. Otherwise, as for files that v0.4.0 has encrypted, it says to keep and append the file. `reissue` and `replace-wrapping-key` also warn if the directory lacks the key that they replace, which covers hosts that get their files in another way. They cannot refuse, because the runbook for a lost issuer needs them. v0.4.0 decodes the block with `pem.Decode`, which accepts headers.

Test: `TestInstallFilesAdvisesNoRemovalOfOnlyCopyOfKey`. Cost: the first replacement of a key that v0.4.0 has encrypted gets the advice to append, although the directory may have the key. A duplicate is harmless.
