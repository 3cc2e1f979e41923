# The CSI provider

The provider could have called the agent, as Vault's calls its server. It is a client instead, so each node verifies the quorum and no shared process sees plaintext.
It takes the pod's token from the driver's `tokenRequests`. Creating tokens itself would let one node impersonate every service account.

Reading the source of the driver, v1.6.0, decided three details:

- After a response without files it keeps the old ones, so the last deleted key of a prefix would stay. The provider returns `.empty`.
- It hides the error of a rotation poll and keeps the files. Unlike `sync`, a denied pod therefore keeps them.
- It polls every volume every two minutes. A login for each would be 1,700 a second for 200,000 pods, so a session is cached by the JWT's digest for
  15 minutes. By itself that took a mount of five secrets from 18 to 4 ms in one run and from 8 to 4 ms in another (medians, load average 170).

A prefix is listed and then read with one multi-get. A snapshot would also fix the names in that state, but has no bound on its size, which any pod's author chooses.

gRPC adds 0.5 ms to the 9.9 ms of package initialization of each command (`GODEBUG=inittrace=1`, one run).
