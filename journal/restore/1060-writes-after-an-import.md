# A write that follows an import after a restore gets its native number

A key that `kv import-vault` creates after a restore has the floor F as its base version, so the agent gave the next
write a low number, which a `cas` from the lost history could match (entry 851).

| Option | Result |
|---|---|
| Base version 0 for imports too | Vault's version 2 is not found: connectors-12 again |
| Skip the native numbers to 2F | Exceeds the next restore's floor, and purge buckets spread it to other keys. Five repetitions pass 2^53 |
| Reset the base at the first write | Renumbers saved versions |
| Record the last version to which the base applies | Chosen: one field in the key's record, and no native number changes |

The agent's search for a version had to change too: base plus 3 can now be a version that callers know by its native number.

The imported versions themselves keep Vault's numbers, as the import promises. A `cas` from the lost history still matches
one of them while it is current, which is wrong only if the lost history and Vault had different values under that number.
