# A backup and an audit never finished at 2 Mbit/s

**Found by** a model tester (`operator-8`). Journal 296 has the connection's part.

**Causes.** An audit page had a fixed 3 s. A chunk's timeout included its wait behind 8 MiB of others, and one closed connection ended the backup.

**Fix.** A page fails only after a period of 3 s at whose end no bytes are in transit; journal 274 bounds what a trickling liar gains. A backup's timeout runs between two chunks, and a chunk is asked for again after a lost connection.

**Cost.** A backup whose replica is down fails after `--timeout`, not at once.

**Tests.** `TestAuditAndBackupOutlastSlowAndLostConnections` and `TestQueuedPartsDoNotTimeOutWhileOthersArrive`.
