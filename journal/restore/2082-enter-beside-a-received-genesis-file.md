# `company enter` skipped the disk beside a received genesis file

**Found by** reading, for entry 2080. If the operator had stored the restored cluster's `genesis.bin` in the directory, `enter` archived the replica's disk unread. A withdrawal that only that disk held was lost without a message.

**Cause.** Entry 0632 accepts that file. Entry 1541 took every disk of another cluster than the genesis file's for the result of an interrupted call.

**Fix** (`checkNoEarlierHistory`). If the disk has WAL records of an earlier cluster, `enter` asks for that cluster's genesis file, as `apply` does. The replay needs that file, so nothing can stand in for it.

**Test.** `TestEnterRefusesToArchiveUnreadHistoryBesideReceivedGenesisFile` fails without the fix.

**Cost.** That operator has to put the previous file back. The replica's installed files include it. Moving the data elsewhere accepts the loss.
