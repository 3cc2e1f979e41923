# The order of a key file could make a replaced wrapping key current

**Found** as the limit of journal 417, from the code.

**Cause.** Earlier releases stored a replaced key after its replacement, without a header. Their files in the wrong order give k1, k2, k1, and the issuer confirmed k1 to `rewrap`.
That matters only if k1 is also the published key.

**Fix.** The same bytes can also be a correct file with a copy of its first key appended, so the issuer confirms neither key, and names the cause and `replace-wrapping-key`. Unwrapping is unaffected.

**A lead that is no bug.** `IsCurrent` also accepts the keys of superseded roots. They get no wrap: a new root replaces the published keys in the same step, execution refuses to publish a key under a replaced root,
and the client verifies a key under the current root before it asks its issuer (`TestWrappingKeyOfReplacedRootIsNeverPublished`).

**Cost.** A file of an earlier release with its own first key appended needs one `replace-wrapping-key` before `rewrap`.

**Test.** `TestContradictoryOrderOfUnmarkedKeysMakesNoKeyCurrent`.

## A lost key before its replacement

A key that was lost at its replacement has no mark. If it was found and put before its replacement, the file equaled a correct one of an earlier release, so no rule on those bytes could tell them apart.

**Fix.** The bytes now differ: a replacement has the PEM header `Replaces`, with the public key from `company.json`, and that excludes the key at any index.
For a file of an earlier release, `rewrap` no longer exempts its own company from the mark of journal 441, so it skips a key that may have been reinstated until `publish-keys`.

**Rejected.** Ordering keys by a creation time would exclude a new root's key if the issuer's key is replaced while the root awaits approval.

**A regression of the first version** (a model tester, fixes15-5). A found file of v0.1.0 held two keys without a mark. Excluding the first made the second current. A key with `Replaces` now excludes every key that has neither that header nor `New-Root`.

**Limit.** Order still decides between two keys with `Replaces` if the one between them is lost too, and in files that only earlier releases wrote. The found key gets wraps only if it is also the published, unmarked one.

**Cost.** One header line per replacement. After the upgrade, a company with a marked key runs `publish-keys` before its own `rewrap`, as the upgrade steps already say.

**Tests.** `TestLostKeyBeforeItsReplacementIsNotCurrent`, which now replaces the key with the real command, and `TestRewrapSkipsOwnKeyThatEarlierReleaseMayHaveReinstated`.

## A company that is created again

**Found by** a model tester (fixes18-1), as a regression of the rule above. The operator appended the earlier key file, which had a key with `Replaces`, to that of a new `company create`, as `install-files` advises. `rewrap` was refused.

**Cause.** `company create` wrote a key without a mark, which the rule took for one of an earlier release.

**Fix.** That key now has `Replaces: none`, so order decides between it and a replacement that does not name it, as in the limit above. It excludes no other key.

**Rejected.** `New-Root` on that key would keep it current at any index after two replacements, if the key between them is lost. The checksum does not identify an earlier release, because 508d104 writes it too.

**Cost.** One header line. **Test.** `TestKeyOfRecreatedCompanyIsCurrentBeforeEarlierKeyFile`.
