# One Byzantine primary halted the cluster with padded blocks (`quorum-3`)

Found by a model tester, on real processes.

**Symptom.** Four backups locked 24 empty blocks of 2 MiB each. The two others stopped fetching at 32 MiB, so no later view committed, even after a restart of all.

**Cause.** `Block.GetCost` counted only requests, and a repeated header field adds bytes without one. Every limit on memory assumed that cost bounds size.

**Fix.** A block costs at least its size. The window that ends at a view's tip is exempt from `holdBytes` and outlasts view changes, so a chain that v0.4.0 has locked is fetched whole.
`selectEntries` builds no response above the receiver's limit; that guard has no test of its own.

**Rejected.** Refusing blocks that are not canonical: it closes one way to pad, and does nothing for a cluster that has halted.

**Tests.** `TestO1WindowBoundsBytesOfPaddedBlocks`, `TestO7TipIsFetchedWhateverTheSizeOfItsWindow`.

**Cost.** None for correct blocks, whose cost is unchanged. A replica may hold 64 more blocks while it fetches a tip.
