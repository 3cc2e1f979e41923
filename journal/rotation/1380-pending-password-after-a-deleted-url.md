# A deleted URL cost the administrator's only password

A model tester found it. A rotator was killed after `apply` of a single administrator. An operator deleted the URL's key and undeleted it 10 s later. No stored password logged in any more.

**Cause.** Without a URL the next user was the empty name. `NewAttempt` took that for another user and replaced the pending password. Five retries then pruned the version that had it.

**Fix.** `credrotation.NewAttempt` is now the only decision, for the server and for `rotate`, and it can refuse. A refusal that follows from the store writes nothing; `status` computes it again.
An administrator's displaced password moves to `retained_credentials`, which are tried but never set. A new password is locked only after a known one has logged in, so failing attempts do not prune the history of a record that was rolled back.

The first version retained only pending passwords. The model test showed that a temporary URL of another user then lost the published one.

**Test.** `TestEngines/*/DeletedURLKeepsPendingPassword` and `RolledBackAdministrators`; the model `TestAdministratorPasswordIsNeverLost`.

**Cost.** One more login per rotation of a single administrator.
