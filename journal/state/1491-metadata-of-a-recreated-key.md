# A restore omitted the metadata of a key that was created again

A model tester purged a key and put a placeholder. `kv restore` returned the value without its settings and custom metadata, because it recognized a purge by the version 0. For the same reason it overwrote the settings of a purged key that had received only new metadata.

A key now counts as purged if its creation time differs from the backup's, also if its value is equal. The restore sets each setting and entry that the key lacks. It keeps those that were set since, and names the differences. The default of a setting cannot be told from its absence, so a repeated restore sets again what was cleared in between.

Test: `testRestoreOfRecreatedKeyKeepsMetadata`. Cost: one metadata read for each key that has metadata in the backup.
