# A first grant made the Vault import skip every key

A model tester imported a mount, granted a prefix, and imported again. The grant's copy of each value had no import ID, so the import took it for Vault's next version and reported another history.

That copy now keeps its source's ID, so two versions stand for one in Vault, and a later delete or destroy there reaches both. The import's pruning had to count them too: it would have dropped a version that Vault retains. A rollback's copy gets no ID, because the next import would silently undo the rollback.

A copy that v0.4.0 has made still has no ID, and the import skips and names its key. Treating every equal value as a copy was rejected: it cannot be told from a put by someone else.

Test: `testReimportAfterGrant`. Cost: the numbers of later versions are one above Vault's for each copy, as the current one already was.
