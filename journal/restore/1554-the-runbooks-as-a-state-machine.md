# The runbooks as a state machine

Most of the restore's bugs needed two procedures in a row, and each procedure had been tested alone.

`runbookModel` runs the real commands on seven companies. Its steps are put, backup, a withdrawal with or without the issuer, a restore of a backup or an export, a repeated confirmation,
and one company's absence, late restore, removal, return, reissue and new root. After each step, every withdrawn reader must be denied, and every other must get the last value that the source holds.

`TestRunbookSequences` runs three fixed sequences. Random ones also kill `approve`, `apply`, `enter` and `confirm` at a random time before they repeat them:

```sh
go test ./internal/testing/endtoend/restore -run TestRandomRunbookSteps -runbook-steps 30 -runbook-seed 7
```

**Found.** After a killed `confirm --clear`, the repetition can say that the hold does not exist. That is true and changes nothing, so the model does not kill that call.

**Not covered.** Going back, a second issuer, two absent companies, grants after the first backup, and `install-files`.
