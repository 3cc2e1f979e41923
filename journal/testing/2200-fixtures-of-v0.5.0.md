# Fixtures of v0.5.0

**Problem.** Revision 5 was about to open, and no fixture held a block of revision 4. An ungated change of execution would have failed no test.

**Fixtures.** A copy of 1a3c1904, with a recorder in `Execute` and `AnswerQuery`, wrote all of them.

| Name | Content |
|---|---|
| `released-5` | One of seven companies after `operations.sh` and a kill, with a backup and a receipt |
| `released-5-restore` | The restore of that backup with five approvals |
| `released-5-logs.gob.zst` | The blocks, readers and queries of that release's state tests, as in [1871](1871-answers-of-v0.4.0.md). A log is cut at 150 blocks or 60 KiB |

**Not done.** No log starts from a restore, and `make test-upgrade` still starts from v0.4.0.
