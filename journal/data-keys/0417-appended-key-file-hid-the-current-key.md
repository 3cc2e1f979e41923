# After an append to the key file, `rewrap` refused the current wrapping key

**Found by** a model tester (fixes7-2). The company directory came from an older copy, and the operator appended the host's key file as `install-files` advised.

**Cause.** The check of journal 410 took the first key as current. The append gave the order k1, k2, k1.

**Rejected.** Ordering keys by their last copy: appending a file that holds only the current key would make an earlier one current.

**Fix.** A replacement writes each earlier key with the PEM header `Replaced`, and one such copy excludes the key at any index. It costs one header line per key.

**Limit.** Order still decides between keys without that header: those that an earlier release replaced, or that were lost or damaged at their replacement.
An appended copy with `New-Root` also counts as current. `install-files` now says when to prepend; `replace-wrapping-key` and `publish-keys` correct any order.

**Test.** `TestReplacementIsCurrentInAnyConcatenationWithEarlierFile`.
