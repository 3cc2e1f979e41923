# An interrupted `company enter` could not be repeated

**Found by** a model tester (`operator3-6`). A company that had missed a restore was killed between the replacements of `genesis.bin` and `trust.toml`. The repetition failed on the old trust file.

**Cause.** `enter` ran the restore's steps only if the genesis file was another cluster's. `restore apply` itself always runs the remaining ones.

**Fix.** A trust file of another cluster leads to those steps too. They keep the data directory once the genesis file is new.

**Test.** `TestEnterIsRepeatableBeforeTrustFileIsReplaced` fails without the fix.
