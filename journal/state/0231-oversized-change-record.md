# One burst of undeletes broke backups and snapshot transfers

**Found by** a model tester (`client-1`). 100 KB of undeletes made a record of 61 MB, which fitted no backup or snapshot message for ten minutes.

**Cause.** All changes of a block in one namespace were one record. Each repeated the key, and a selection could name one version 4,096 times.

**Fix.** A namespace's changes continue in a further record after 256 KiB, and a reader concatenates the parts. A change omits its key if the previous one has the same, and a repeated number is one change.
The log's size thus follows the request's bytes or its work. The upgrade deletes a record above 4 MiB and raises the horizon.

**Rejected.** Charging the bytes as work would have refused a documented destroy of 1,000 versions under a long name. Rewriting an oversized record would have invalidated the index that earlier states share.

**Same mistake elsewhere.** The other records are bounded by limits: a namespace at about 1 MB, a key at 43 KB, an outcome by its transaction. Pending proposals are bounded per company.

**Cost.** In an affected cluster, a cursor before that block gets `ErrCursorTooOld` at the upgrade.

**Tests.** `TestRepeatedVersionNumberIsOneChange`, `TestChangeLogNamesKeyOnceForManyVersions`, `TestChangesOfOneBlockAreSplitIntoBoundedRecords`, `TestUpgradeRemovesChangeRecordThatFitsNoChunk`.
