# A repeated Vault import overwrote settings, and pruned a native version

A model tester found it in the fix of 330 (fixes2-2). Settings that were saved in Heptad were reset, and a version that only Heptad had was pruned.
The tester also suspected that the import's undelete could undo a concurrent delete, and it could.

**Cause.** Nothing recorded who had set the settings, puts prune without naming a version, and the transaction's only condition was the current
version number.

**Fix.** The settings have an `import_id` too, which any other metadata update clears. The import skips a key whose other settings differ from
Vault's, or whose new versions would prune one that it did not write. Each transaction requires that the key has had no change of any kind since the
comparison began.

**Cost.** Two fields under rules revision 2, and one more read per key. A key of an earlier release's import is skipped once Vault changes its
settings or prunes one of its versions.

**Test.** `ReimportKeepsOtherVersions` and `ReimportKeepsAConcurrentDelete` in `internal/endtoend/delivery`.
