# One key with 1,000 versions stopped the copies of all others

A model tester deleted six keys, granted their prefix, and rolled back. Each undeleted value needs a copy under the prefix's data key. One key was at the limit of versions, which failed the whole batch, so the grantee could read none, even after a repeated grant. Refusing to prune (entry 1324) had introduced this.

`saveKeys` now halves such a batch until it has isolated the key, saves all others, and then returns the error that names it. The rollback still exits with 0, because it has restored every value; a warning names the full key, and `access diff` reports the grant until a put prunes it.

Test: `TestKeyAtVersionLimitLeavesOtherUndeletedKeysReadable`, under both protocol versions. Cost: up to eight rejected writes per full key.
