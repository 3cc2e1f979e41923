# Two gaps in the runbook's restore

**Found by** a model tester.

| Bug | Cause | Fix |
|---|---|---|
| operator4-2: the second backup was not taken, and the block verified the first | `backup create` never replaces a file, and the next line ran anyway | The block creates and verifies a new file, and only then renames it to `latest.backup` |
| operator4-2: a second restore stopped at an earlier approval | `approvals/` was reused | The block renames an existing directory |
| operator4-1: a grantee that had replaced a lost wrapping key could not read another company's namespace | The restore loses the owner's repaired wraps, and no step repeated them | The runbook, `backup.md` and the output of `apply` ask the owners for `company rewrap` |

The restore cannot make those wraps itself, because it has no data key. The script of operator4-1 has the earlier steps built in, so it still reports the failed read. Its last step is the added one, after which the read succeeds.

**Cost.** Room for two backups. **Test.** `TestRunbook` now runs the backup's block twice, requires a value from between both, and starts with an earlier approval. No test covers the added sentence.
