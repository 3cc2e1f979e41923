# A file-level copy of an issuer's directory accepted a spent token

**Found** by a model tester (identity-9): up to 10 of 12 tokens certified two keys after `rm -rf` and `cp -a`.

**Cause.** A copy was recognized by two inode numbers, and ext4 reuses freed ones.

**Fix.** On Linux the record also has the birth time of `SEAL`. A record without one is still accepted once. The change time would have been portable,
but a recursive `chown` at each mount would then invalidate all tokens. Where there is no birth time, 378 still keeps a token to one key.

**Cost.** None.

**Test.** `TestCopyWithTheOriginalsInodeNumbersHasAnotherSecret`. One of two runs of the tester's script stopped in its set-up because the issuer did
not start on its copy. The script copies a running issuer's directory, so a torn copy is the likely cause; that log was not kept.
