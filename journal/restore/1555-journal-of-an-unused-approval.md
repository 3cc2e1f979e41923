# A confirmation omitted the journal of an unused approval

**Found by** a model tester (`restfix-13`). A company approved again with `--journal`, too late, and then passed that journal to `restore confirm`. The command sent none of its revocations.

**Cause.** The fix of entry 1544 recorded an approval's journals under the plan's digest, so the second approval replaced the record of the one that the restore used.

**Fix.** The record is named by the digest of the approval's body, and a confirmation loads only that of the approval in the genesis record.

**Test.** `TestConfirmationSendsJournalOfUnusedApproval` fails without the fix.

**Cost.** One small file per approval.
