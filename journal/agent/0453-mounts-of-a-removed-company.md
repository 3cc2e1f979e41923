# The agent lost the mounts of a removed company

**Found by** a model tester (clients2-8). Secrets that the company had granted gave 404, and the agent no longer started with a `--mount` of them.

**Cause.** Mounts came from the voters, but a removed company's namespaces remain.

**Fix.** They come from the whole member list. After a restore the agent also keeps its configured mounts unchecked, since the list may have lost a company that joined later (`TestMountsOutlastRestoreThatLostTheirCompany`).

**Cost.** `sys/mounts` also lists candidates and removed companies. `Trust.GetAllCompanies` is new.

**Test.** `TestRemovedCompanyKeepsItsMounts`, which fails without the fix. The tester's script passes.
