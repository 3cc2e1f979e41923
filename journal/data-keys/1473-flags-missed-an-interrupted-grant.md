# Stored flags missed an interrupted grant

A model tester interrupted a grant on a prefix to a company whose other grantee there was blocked. The prefix's record still listed the company as a recipient, so no flag marked it as incomplete. `access diff` and `access apply` printed "No changes", and the grantee could not decrypt. An interrupted unblock did the same.

`FindIncompleteGrants` now derives the gaps from the data, with queries that v0.4.0 answers. A grant has a gap if a recipient lacks a wrap of a stored data key in its scope or an inner one, or if a live value there is under an outer scope's key (entry 1474). What the owner cannot decrypt either is no gap: any writer can store that, and `diff` would never be clean again. `apply` repairs through `AccessChange.CompleteGrants`. It no longer sets the grant again, and a failed repair prevents no removal. Otherwise a grantee could keep its grant by undeleting a key that is at the limit of versions.

Not taken: comparing each wrap's digest with a computed one in `diff`. The query returns only the original wrap and no repair, so a repaired or merely replaced key would be reported forever.

Two cases stay open. An auditor can read neither wraps nor values, and sees only the flags. A wrap to a lost key looks like a valid one, so an interrupted unblock after such a loss is reported only by its own error.

Tests: `TestInterruptedGrantBesideBlockedGranteeIsReportedAndRepaired`, `TestValueThatOwnerCannotDecryptIsNoGap`, `TestGapThatCannotBeClosedPreventsNoRemoval`. `TestReadersDecryptExactlyWhatModelPredicts` runs random puts, deletes, undeletes, grants, blocks, interruptions and losses of wrapping keys, with a group, under both protocol versions. It requires each read's predicted result with a cold and a shared cache unless a gap is reported, and no gap after the repair. Its first form passed 200 seeds, but the 8 in the test also passed with the fixes disabled. It now starts with deleted values, and keeps to one reader for several steps. Its 20 seeds fail without the check of outer values, of cache hits, or of wraps to a lost key. None reaches an absent wrap without a flag, which only the first test above covers. It has no removal or restore, because its replicas are scripted.

Cost: `diff` and `apply` list and read the ciphertext under each granted prefix or key, and make at least three reads per scope that another company may use.
