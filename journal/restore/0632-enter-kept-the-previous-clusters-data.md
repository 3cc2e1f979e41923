# `company enter` kept the previous cluster's data

**Found by** a model tester (`fixes16-3`). A company that had missed a restore stored the received `genesis.bin` in its directory. `enter` succeeded without archiving, and the issuer refused to start.

**Cause.** A new genesis file counted as proof that the data had been archived.

**Same mistake elsewhere.** `restore apply` succeeded in the same way.

**Fix.** Both read the cluster that the replica's data belongs to, or the issuer's if the replica's names none. If it is an earlier one, `enter` archives the data.
`apply` needs the previous genesis file for its checks, so it asks for that file. A repetition keeps the restored cluster's data, as before.

**Cost.** The operator has overwritten the previous genesis file, so `enter` archives no copy of it.

**Tests.** `TestEnterArchivesPreviousDataBesideReceivedGenesisFile` and `TestApplyRefusesPreviousDataBesideRestoredGenesisFile` fail without the fix.
