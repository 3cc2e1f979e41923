# A copied trust file named its sender, and JWT logins failed

**Found by** a model tester (`operator3-3`). A returning company got another member's `trust.toml`, as the manual says, and gave it to its workloads. They then accepted only that member's issuers.

**Cause.** The file's `company` is the default recipient of a JWT. Only `company enter` replaced the sender's name, and a return does not run it.

**Same mistake elsewhere.** `restore apply` kept the name in a file that was copied for its member list. `company enter` and `company join` kept it if the file was already in the directory.

**Fix.** Those three write the own name. `install-files`, which every return runs, corrects it in the company's directory and says so.

**Rejected.** `company enter` as the step of a return refuses a company whose running replica has become a voter already. A correction by every operator command would rewrite a file that several companies share on one host.

**Cost.** `install-files` now changes one line in its source directory. A company that installs its servers by other means must set that line itself.

**Tests.** `TestInstallFilesNamesOwnCompanyInCopiedTrustFile`, `TestApplyNamesOwnCompanyInCopiedTrustFile` and `TestEnterNamesOwnCompanyInCopiedTrustFile` fail without the fix.

## Regression: `sed -Ei` is not portable

**Found by** a model tester, as a lead. The `sed` of macOS takes the next argument as the suffix of `-i`. It was not run on macOS.

**Fix.** `install-files` writes a temporary file and renames it. No other script uses `sed -i`.

**Test.** `TestInstallFilesNamesOwnCompanyInCopiedTrustFile` runs with a `sed` that refuses `-i`, and fails without the fix.
