# A killed import left a copy of the signing keys

**Found by** a model tester (`upgrade-9`). `.replica.import-RANDOM/` outlived the next import and a key rotation, with both retired keys.

**Cause.** Only a deferred call removed the staging directory. SIGTERM did not end an import that waited for input, so a pod's deletion ended in a kill.

**Fix.** `atomicfile.UseStagingDirectory` locks its directory, and first deletes the unlocked ones of the same path, also those of v0.4.0. It does so even if the import is then refused,
because a container has no other way to delete one. `company create`, which stages a root, uses it too. A signal now ends the import's read.

**Not changed.** `NAME.replaced-TIME` of `import --replace` stays: it is the only copy of the previous data, and the command prints its path.

**Cost.** None.

**Tests.** `TestImportRemovesStagingDirectoryOfKilledImport`, `TestStagingDirectoryInUseIsNotRemoved`, `TestCancelledImportLeavesNoStagingDirectory`.
