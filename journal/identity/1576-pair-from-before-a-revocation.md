# A pair from before a revocation could still be installed

**Found by** a model tester who read the fix of [1352](../recovery/1352-unneeded-keys-after-a-restart.md). Both leads reproduce in the simulator.

**Causes.** The replica recognized a revocation by a lower count of keys, which that of an interim key leaves at 0. And a revocation does not change the generation, so an INSTALL-KEYS
that was sent before it, or that a thief signs with the copied pair, still executes. Either way `GENERATION` increases, as the runbook expects, and the thief has the keys.

**Fix.** Any change of the member's entry that leaves no standby key drops the pending pair, and marks all keys on the disk as exposed. An exposed active key is replaced at once.

**Rejected.** Refusing such a command in execution, by its certificate's epoch claim. That needs revision 4, and a Byzantine primary could order a revocation before each installation.

**Limit.** The marks are in memory. A replica that restarts between the exposed pair's installation and its replacement keeps that pair until the next rotation. That takes a leak during a rotation,
and a restart within milliseconds unless the issuer is down.

**Cost.** At most one more rotation per revocation.

**Tests.** `TestPairThatPrecedesRevocationOfInterimKeysIsNotInstalled`, `TestPairThatIsInstalledAfterRevocationIsReplacedAtOnce`.
