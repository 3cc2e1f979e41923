# The agent renewed a file into one that it refused

A model tester found it (clients1-3). After a renewal the workload could not read `credential.pem`, and a restarted agent did not serve it.

**Cause.** The replacement kept owner and mode only under root, and never the bit for others.

**Fix.** It keeps the mode and the group, and the owner where that is permitted. If the group cannot be kept, the group's access is dropped. The
replacement must pass `checkFile` before its rename.

**Cost.** None. A layout that cannot be renewed shows at the first renewal, as a warning.

**Test.** `TestRenewedFileKeepsItsMode`. The cases with other users need root; the tester's script covers them.
