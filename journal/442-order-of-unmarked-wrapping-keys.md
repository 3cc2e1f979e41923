# The order of a key file could make a replaced wrapping key current

**Found** as the limit of journal 417, from the code.

**Cause.** Earlier releases stored a replaced key after its replacement, without a header. Their files in the wrong order give k1, k2, k1, and the issuer confirmed k1 to `rewrap`.
That matters only if k1 is also the published key.

**Fix.** The same bytes can also be a correct file with a copy of its first key appended, so the issuer confirms neither key, and names the cause and `replace-wrapping-key`. Unwrapping is unaffected.

**Open.** A key that was lost at its replacement has no mark. If it is found and put before its replacement, the file equals a correct one of an earlier release, so no rule on the file can tell them apart
(`TestLostKeyBeforeItsReplacementIsNotCurrent` is expected to fail).

**A lead that is no bug.** `IsCurrent` also accepts the keys of superseded roots. They get no wrap: a new root replaces the published keys in the same step, execution refuses to publish a key under a replaced root,
and the client verifies a key under the current root before it asks its issuer (`TestWrappingKeyOfReplacedRootIsNeverPublished`).

**Cost.** A file of an earlier release with its own first key appended needs one `replace-wrapping-key` before `rewrap`.

**Test.** `TestContradictoryOrderOfUnmarkedKeysMakesNoKeyCurrent`.
