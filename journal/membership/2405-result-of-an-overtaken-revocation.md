# The result of an overtaken revocation

`TestSmokeWorkloadPasses`, which rotates keys every 4 s, once reported a key "in force after its revocation". The run's data was not kept, so the cause is from the code.

If a rotation overtakes `RevokeMemberKey`, its first write names a retired key and changes nothing. The client then revokes the new active key, but returned the first write.
The key in force at that sequence number was still in force in the next block, exactly as the checker said. v0.5.0 has the same code.

The call now returns its last write. `TestKeyRevocationCoversPairThatOvertakesIt` forces that order, and its new assertion failed before the change. The checker is unchanged.

## Another failure of the same check run

Three parallel subtests of `delivery.TestCommands` took backups as one company, and one was refused because a later one had asked for another checkpoint. That limit and its error are as in v0.5.0.
The new import tests have enlarged the shared state, which probably made the backups overlap. They now take turns, with the same assertions.
