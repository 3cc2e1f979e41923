# `install-files` kept a damaged wrapping key

**Found by** a model tester (`fixes1-1`), in the fix of journal 261. One changed character in the issuer's key file survived every step of "A lost issuer", so the issuer never started.

**Cause.** The script merged the host's keys into the new file, and a shell script cannot tell an earlier key from a damaged one.

**Fix.** It installs the company directory's file as it is. If the host's file has a line that this one lacks, it is renamed first, and the script says how to use it.

**Cost.** A key that only the host had is out of use until the operator appends it, or rewraps with the recovery key as the runbook does.

**Test.** `TestInstallFilesKeepsLaterMemberListAndEarlierWrappingKey`.
