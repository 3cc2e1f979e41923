# A reload ended an issuer without its KMS, and a rotator with a mistyped file name

**Found by** a model tester (`upgrade-1`, `upgrade-13`). Each logged that the previous configuration stays in use, and then exited with status 2.

**Cause.** A reload stopped the server before it loaded the files that the new configuration names. The fallback then loaded its files again, and failed for the same reason.
Every server had the fault: a missing key file and any changed field also ended a replica or gateway.

**Fix.** `reload.Server` prepares the successor first, and refuses the reload if that fails. The fallback runs the previously prepared server again.

| Server | Loaded before the stop | Kept for the fallback |
|---|---|---|
| Issuer | All files; the keys are decrypted | All, with the login rules that were applied since |
| Gateway | Trust and credential | Their last valid content |
| Rotator | `client.toml`, trust and credential | The parsed `client.toml` |
| Replica, agent, CSI provider | Trust and credential, and a replica's genesis | The parsed configuration |

**Tests.** `TestReloadWithUnusableFilesEndsNoServer`, `TestServerKeepsRunningUnlessItsSuccessorIsPrepared` and `TestPreparedIssuerRunsAgainWithoutItsKeyFiles`.
The earlier end-to-end test reached the fallback through an unknown company, which is now refused sooner. It reaches it through an address in use.

**Not built.** The last two rows read their trust and credential again, because renewals replace those files. Such a server still exits if the new configuration loads, then fails,
and the files that only the previous one names were deleted.

**Cost.** Two issuers' keys are in memory after a reload. While the KMS is down, an issuer accepts only changes of its login rules.
