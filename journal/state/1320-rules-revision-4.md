# Rules revision 4, and the clusters that start under it

A design review by a model found that the switch to a new revision worked, but that new clusters started under revision 3, that a restore silently undid a switch, and that v0.4.0's `backup create` failed after one.

**New clusters.** `Genesis.protocol_version` names the first block's revision. A proposal after set-up would have left every existing set-up procedure at revision 3. A field in `Parameters` was the first idea, but descriptions are strict JSON, so v0.4.0 could not have approved a new candidate. v0.4.0 ignores the field, so the committed first block overrides it: a cluster that old replicas found from a new record stays at version 1.

**Backup jobs.** v0.4.0 refuses a state whose `HeadRecord.protocol_version` exceeds 1. The first block of a revision now clears that field, and `rules_revision` carries the revision. Old replicas still exit, at the WAL or at f+1 statuses. But v0.4.0's restore would then accept such a backup and run it under revision 3. So the state has one undecodable record in the signers' table, which that restore scans, and whose name tells the operator to upgrade. A request can name any bytes as its key, so `loadSigner` must skip the record. This build checks a backup's rules only where it executes on it.

**Restores.** A plan has the later of the source's revision and the planner's disk's, and an approver whose disk has a later one refuses. Always writing the latest revision would have switched a half-upgraded cluster. If all disks are lost, nothing records a switch after the backup; each restore command then prints the version and the remedy.

**Tests.** The shared test genesis has version 2, so `rules.Current` is the revision in force, and forged blocks are not refused for their revision. See `protocol_version_test.go` and `TestRestoreOfSourceBeforeSwitchKeepsRulesOfDisk`. v0.4.0's binary was run by hand for the get, the backup, the refused start and the refused restore after a switch. `make mutation-test-short` kills every mutant under revision 4.

**Cost.** `heptad status` makes one more read.
