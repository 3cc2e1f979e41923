# A rewrap with a wrong recovery key completed an interrupted first grant

**Found by** a model tester (clients3-3). The repeated grant then reported success and sent no wrap, so the grantee could not read earlier values.

**Cause.** The last batch marked a recipient as complete whatever it had skipped. That is meant for a version that a writer has corrupted, but a skip may only mean that this key file lacks the key. An issuer without an earlier key has the same effect.

**Fix.** A rewrap that skips a version completes no recipient. A grant still does, and warns, so that one corrupt version does not make every later grant unwrap all versions.

**Cost.** None.

**Test.** `TestRewrapThatSkipsVersionsLeavesFirstGrantIncomplete`.
