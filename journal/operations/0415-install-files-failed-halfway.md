# `install-files` renamed the host's wrapping key and then failed

**Found by** a model tester, as a lead: after `create-root` with the company's `keys/` lost.

**Cause.** It required `issuer-wrapping-key.pem` although a new root's key has another name, and noticed a missing file only after the rename.

**Fix.** It checks every source file before it changes anything, and accepts any wrapping key file. It costs nothing.

**Test.** `TestInstallFilesAfterLossOfCompanyKeys`.
