# A chain without its CA replaced a working credential

A model tester found it (connectors-13). The agent answered 403, and `sync` exited with 5.

**Cause.** `SetCredential` checked the SPIFFE ID and the expiry, but not the chain.

**Fix.** It verifies the chain against the company's root, including `NotBefore`, and refuses it while the current chain verifies. The commands try a
refused file again at each poll, as the agent did, and warn once.

**Cost.** One verification per poll while a file is refused. A revoked replacement is still accepted, since only the cluster knows that.

**Test.** `TestReplacementThatReplicasWouldRefuseKeepsTheCredential`.
