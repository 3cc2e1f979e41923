# Four open bugs of reloads and audit records

**Found by** a model tester (`revfix-14` to `revfix-17`). None is fixed. Each has a known issue with a test.

| Symptom | Cause | Suggested fix |
|---|---|---|
| A reload ends the agent or the rotator | The preparation only parses the trust and credential files, and the fallback loads the invalid file again | Load and verify all files before the stop |
| A second reload ends a replica | A configuration becomes the fallback before it has served | Keep the earlier fallback until then |
| Dropped read records leave no `gap` after a restart | Their count is only in memory | Save a marker in the data directory at the first loss |
| A denied `company rewrap` without arguments has no record | `listRewrappedScopes` refuses locally | Send a dry run first |
