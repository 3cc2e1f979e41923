# Tests that had not been seen to fail

A reviewing model disabled each of these fixes through a Go overlay, and ran its test.

| Fix | Result |
|---|---|
| `fixes3-1` | `TestW7AbandonedBranchHoldsNoReadAfterRepair` fails without the check of the parent, and without that of descendants |
| `fixes3-3` | `TestDisksResumeOnceTheirReadErrorsEnd` fails without the exchange, and times out without the marker or the stop. **Nothing tested the marker of a running store**: `TestReadErrorAfterOpenMarksStoreAsUnreadable` does |
| `fixes3-4` | **It had no test**; those of O9 pass without it. `TestLargeWriteBehindSlowPrimaryIsNotSignedAgain` fails |
| The idle repair of `sync` (368) | Its test fails without the timer, but **no test failed if `FollowPrefix` did not use that timer**. `TestCommands/with_a_quorum/IdleSyncRestoresFile` does, and takes 15 s |
| `connectors-12`, `connectors-16`, both cases of `fixes2-1`, an object without fields | Each test fails |
| `core1-2`, both parts of `core1-3` and of `fixes3-5`, `fixes1-3`, both parts of `operator-10`, the delete of `leads-4` | Each test fails |

One part of `fixes3-1` stays untested: `PreparedWrites` also holds empty blocks. The W7 tests pass without that, also after 1.1 s or 10 s of idling in the split.

Each of the 113 reproductions is named in a journal file that names an existing test. Entry 351 had the wrong name.

## Mutations

`make mutation-test` had not run since the fixes. Every edit still applied, and three of 49 mutants survived. In each case a fix had made the test miss its subject.

| Mutant | Why it survived | Repair |
|---|---|---|
| `read_accepted_on_f_plus_1` | Only one member is now asked for the results (296), so one read did not get them from the stale three | The test makes seven reads |
| `only_first_data_key_checked` | A writer without a verified key now reads the namespace again (372), which hid the wrong status | The writer has the keys already |
| `request_digest_without_signature` | An invalid copy no longer enters a queue (219). A new test with a liar that proposes such a copy passed too, because the cache compares bytes, and was dropped | The digest is part of a receipt, so the released receipts detect it |

`invalid_signature_prepared` was killed, but its entry expected the output of the test that had been replaced. At 4fa6820 all 49 are killed, in 19 minutes on six shared cores.
