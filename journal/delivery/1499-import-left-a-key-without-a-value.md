# A repeated import left a key without a value

A model tester wrote 300 versions in Vault between two imports, and `sync` removed the key's file for a moment. The first transaction held only placeholders for pruned versions. Two more paths had that effect: a split by size after a deleted version, and a version that was replaced and then destroyed in Vault, whose destroy came before the new put.

Only the last transaction may now leave a key without a value. A split comes after the last version with a value. If a transaction has only placeholders, its last one repeats the current value, and the next transaction destroys it. Changes of existing versions follow the new ones. A put that skips numbers would need no placeholders, but only under a new rules revision.

Tests: `testReimportAlwaysLeavesAValue`, `testImportDestroysItsInterimValue`.

Cost: a key that is skipped at a new version does not receive Vault's deletes of earlier ones either. If an import stops within a run of over 254 soft-deleted versions, the next soft-deletes the repeated value instead of destroying it.
