# A restored cluster that lost its disks before its first backup had no source

**Found by** a model tester, once (entry 1306). Step 3 of a second restore refused `latest.backup`, which belonged to the cluster before the first restore.

**Cause.** A source must be of the company's present cluster. Going back to the earlier genesis file would have left out the journals and confirmations of the restored one.

**Fix.** `backup export --restored-source FILE` applies the last restore to its source again, and writes the result as an export without keys. The runbook then continues as for any export.

**Test.** `TestFirstStateOfRestoredClusterNeedsNoDisk` compares it with the export of a disk that has just been restored.
