# Keys at rest

Encrypting whole files, with age or directly with a KMS, is the simplest. But `reissue`, `revoke-certificate` and `restore approve` read the CA's certificate from its key
file, also when the key is unusable, and `install-files` concatenates wrapping key files. So each private PEM block is encrypted by itself.

A command wraps only a random secret of 52 characters, which then acts as a passphrase. Both methods thus share one format, the input fits any KMS and an RSA token, and a newline that a
script adds does no harm. Argon2id takes 64 MiB, which a small pod has. At a load average of 200, `company create` took 0.57 s with four keys to encrypt and 0.06 s without,
and a command that opens the root 0.19 s and 0.04 s.

The first design encrypted new keys with the passphrase in the environment. An operator who sets it to open the root would then have locked the issuer's new CA under the root's
passphrase, during an incident. New keys instead inherit their predecessor's secret.

A wrong passphrase cannot be told from damage. `reissue` discards damaged plain keys, so for encrypted ones it stops, and does so before it schedules the old CA's revocation.
