# A found wrapping key was current if its replacement was lost too

**Found** as the limit of journal 442. Of three successive keys, the first was put before the third, and the issuer confirmed it to `rewrap`.

**Cause.** `Replaces` names only the direct predecessor, so nothing linked the two keys, and their order decided.

**Fix.** A key with `Replaces` also has the header `Created`. If the first candidate is older than another, the issuer confirms neither and advises `replace-wrapping-key`, which marks all of them as replaced.
The time never selects a key, so a wrong clock can only cause that refusal. Keys of new roots are exempt, which avoids the objection of journal 442.

**Rejected.** A list of all predecessors needs the lost file, or a history in `company.json`. Refusing any two unlinked keys would also refuse a found key that is appended, as advised.

**Open, with no possible fix.** An earlier release wrote neither header. A found key before its replacement has the bytes that such a release wrote if the first key had replaced the second, and that file must keep working.
The found key gets wraps only if it is also the published one, and has no mark of journal 441 (`TestFoundKeyBeforeReplacementByEarlierReleaseIsNotCurrent` is expected to fail).

**Cost.** One header line. If a clock was ahead when a found key was created, even appending it needs one more replacement before `rewrap`.

**Test.** `TestFoundKeyIsNotCurrentIfItsReplacementIsLostToo`, which had been expected to fail.
