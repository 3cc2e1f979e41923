# Going back left a new root's wrapping key off the issuer

**Found by** a model tester (operator2-4). After the changelog's "Going back", a company that had replaced its root saved a value and could not read it.

**Cause.** `create-root` now writes its keys to files of their own (journal 261). 508d104's `install-files` copies only the first issuer key file, and its `rewrap` reads only one recovery key file.

**Fix.** The released programs cannot change, so the procedure does: it keeps this release's `install-files`, which writes one key file that 508d104 reads, and concatenates the recovery keys.
Writing the new key into the first file instead would again let a copy of `create-root`'s output replace the only earlier key.

**Tests.** A copy of the tester's script that follows the section passes: values from before and after read back. The unedited script installs with 508d104's script and still fails.
`TestChangelogListsDependentStepsInOrder` checks only the text, and fails without the new steps.
