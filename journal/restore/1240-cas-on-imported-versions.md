# A `cas` from the lost history matched an imported version

**Problem.** After a restore, `kv import-vault` keeps Vault's low version numbers (`connectors-12`). A client that held such a number from the lost history
could overwrite the imported value with it. A request carries only the number, so the agent cannot tell the two clients apart.

| Option | Result |
|---|---|
| Give imported versions 16 digits | Not built. It undoes `connectors-12`: reads by Vault's number fail |
| The import appends a version with 16 digits | Not built. A repeated import would find a different history |
| The agent renumbers the key at the first such `cas`, and refuses it | Not built. A refused request would write, and could prune a version |
| Accept it if this agent has served that version since | Not built. Processes share tokens, so one's read would admit another's `cas` |
| **Refuse it, unless the agent has `--allow-imported-cas`** | Chosen. It needs no state and no change of execution |

**Cost.** On a restored cluster, an imported key needs one write without `cas`, or the flag. A patch of such a key reads its metadata once more.

**Test.** `TestRestoreAfterFiveDisksAreDestroyed` expected 200 for this `cas`. It now expects 400 for a put and a patch, and 200 with the flag.
