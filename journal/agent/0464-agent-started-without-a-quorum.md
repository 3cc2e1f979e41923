# With `jwt_file`, an agent that started in an outage exited

**Found by** a model tester (fixes13-3). Journal 451 had fixed only `sync`.

**Cause.** Only the successor of an agent, after a restore, repeated its login.

**Fix.** After a first login that times out, the agent serves, reports itself sealed and repeats the login in the same way. A refused JWT still ends it at the start.

**Cost.** A wrong issuer address is logged, and no longer ends the agent.

**Test.** `TestAgentThatStartsWithoutQuorumRepeatsItsLogin`, which fails without the fix. The tester's script passes.
