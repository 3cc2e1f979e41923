# Data key versions filled the owner's quota

**Found by** a model tester (`triage-4`). Any revocation made all data keys of its company stale, and no version was ever removed.

The options below were compared on paper; only the chosen ones were built.

| Staleness | Verdict |
|---|---|
| Sweep the namespaces over several blocks, with a list of pending IDs | 20,000 records a minute, and a burst of revocations overflows the list |
| Store a number under the ID and each prefix, and compare it when a namespace is loaded | Chosen. No work grows with the namespaces. A cache miss costs one lookup per grant |

A sequence number cannot replace that number: a revocation in every block would make each new key stale before its put.
A blocked ID under a granted prefix still makes the key stale.

| Removal | Verdict |
|---|---|
| Scan a namespace for the versions in use | Free for puts, but each rotation repeats a scan of all its values |
| Count values per version, and save the sums once per block | Chosen. An overwrite under the same key sums to zero. The key's record lists its versions' data keys, so pruning reads nothing more |

The upgrade counts earlier values by a scan. A cursor over key names would miss discarded versions whose key has no record, so the cursor is over storage keys,
and a put counts the move of its predecessor from one table to the other.

**Tests.** `TestRandomLogKeepsDataKeyOfEveryValue`, `TestDataKeyOutlivesItsValuesPinsAndWrites`, `TestRevocationMakesStaleOnlyObtainableDataKeys`.
