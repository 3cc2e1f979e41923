# A client could save a write under an invalid signature

**Known** since [162](0162-verify-once.md). A backup relied on the client's session instead of the signature, so with a lying primary a write was saved whose receipt did not verify.

**Fix.** The shortcut is gone, with its deferred verification and six of its mutants. A block with an invalid signature is still kept, since the previous release may have locked one.

**Cost.** The 0 to 4% that 162 measured for it. It was not measured again by itself.

**Tests.** `TestW6SessionDoesNotStandInForSignature` and `TestW6TipWithInvalidSignatureIsPrepared` replace the tests in which correct backups prepared such a block.
A model tester found them weaker, so `TestW6LockedBlockWithInvalidSignatureSurvivesUpgradeAndCatchUp` now starts from the log that the previous release would leave.
`TestEndorsementCoversOnlyItsOwnCertificate` now kills a mutant that only the shortcut had exposed.
