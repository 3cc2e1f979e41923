# A comment line became the passphrase

**Found by** a model tester (`user-11`). With a comment above the passphrase, `encrypt-keys` encrypted the root under the comment. The whole file still opened it, so nobody noticed.

**Cause.** Encryption took the first of the lines that decryption tries.

**Fix.** Encryption refuses a file with several non-empty lines, in every command that has `--passphrase-file`. Refusing only a leading `#` would miss other labels, and a passphrase may start with `#`.
Decryption is unchanged, so such a key still opens.

**Cost.** A script that passed a file of several passphrases must pass its first line.

**Test.** `TestCommentLineIsNoPassphrase`.
