# A reload could end the agent, the rotator or a replica

**Found by** a model tester ([1583](../audit/1583-open-bugs-of-reloads-and-records.md)).

| Cause | Fix |
|---|---|
| The agent loaded its TLS files, token keys and directories only after the stop | `Config.CheckFiles` runs in the preparation too |
| The rotator only parsed its credential | A reload verifies its root, role and validity first |
| Only the cluster can refuse another company's credential, and the fallback then read the same file. A new test found this one | The fallback starts with the credential that it last used |
| A configuration became the only fallback before it had served | Fallbacks form a stack, which is cleared once a configuration outlasts its startup period |
| That period ran while a replica waited for its issuer | It begins when the replica listens |

**Rejected.** Keeping all earlier configurations: two failures could then bring back login rules that were removed long ago. Verifying the credential at the first start: the trust file may predate its root.

**Cost.** Up to eight prepared configurations stay in memory.

**Tests.** `TestSecondReloadKeepsLastServingConfigurationAsFallback`, and the subtests `agent` and `rotator` of `TestReloadWithUnusableFilesEndsNoServer`, fail without the fix. `TestFallbackOutlastsSuccessorsThatWaitBeforeTheyStart` covers the deferred period.
