# `--journal` refused a client's directory after two missed restores

**Found by** a model tester (`restfix-14`). `restore confirm` said that the directory held no journal, and without it three withdrawn workloads read again.

**Cause.** A client's entries were read only for the plan's previous cluster and the company's present one. At the confirmation, the company's own previous cluster was neither.

**Fix.** A `--journal` directory is read for each cluster since the company's last confirmation. `apply` records an approval that is a confirmation, as `confirm` records itself.
Reading every earlier cluster would turn entries that a restore has used into false holds.

**Test.** `TestClientDirectoryIsReadForEachClusterSinceLastConfirmation` fails without the fix.

**Cost.** If `confirmed-withdrawals/` is lost, used entries become holds again.
