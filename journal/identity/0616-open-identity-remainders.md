# Three remainders of identity fixes stay open

They were left for lack of time, each with a test that was expected to fail. Journals 700 to 702 have their fixes.

| Bug | Found by | Cause | Test |
|---|---|---|---|
| A found wrapping key is current if it comes first and its replacement is lost too | The limit of journal 442 | `Replaces` names only the direct predecessor. Files that only earlier releases wrote have no such header; the test does not cover them | `TestFoundKeyIsNotCurrentIfItsReplacementIsLostToo` |
| An idle token with over 64 fingerprints stays in its file after a revocation | The limit of journal 609 | The poll skips it, to bound the reads after a revocation. The token gives no access | `TestIdleTokenWithLongLineageIsPolled` |
| A JWT file that is missing after the certificate's expiry ends `sync` and `kv watch` | A model tester, as a lead | The login reports any read error as `ErrInvalid`, which both commands take as final. The test checks the session's error | `TestBrieflyMissingJWTFileIsNoFinalError` |
