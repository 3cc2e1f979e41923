# The result of an overtaken revocation

`TestSmokeWorkloadPasses`, which rotates keys every 4 s, once reported a key "in force after its revocation". The run's data was not kept, so the cause is from the code.

If a rotation overtakes `RevokeMemberKey`, its first write names a retired key and changes nothing. The client then revokes the new active key, but returned the first write.
The key in force at that sequence number was still in force in the next block, exactly as the checker said. v0.5.0 has the same code.

The call now returns its last write. `TestKeyRevocationCoversPairThatOvertakesIt` forces that order, and its new assertion failed before the change. The checker is unchanged.

## Another failure of the same check run

Three parallel subtests of `delivery.TestCommands` took backups as one company, and one was refused because a later one had asked for another checkpoint. That limit and its error are as in v0.5.0.
The new import tests have enlarged the shared state, which probably made the backups overlap. They now take turns, with the same assertions.

The next run failed in `revocation_spam`, which allows no view change, while the hypervisor withheld 13 of the 32 cores. Requests waited long enough for V5 to replace the primary.
With 16 to 24 cores withheld and other checks running, that case then had a view change in 3 of 3 runs at v0.5.0, and in 7 of 7 now. So the failure is not new, but those runs cannot show whether it has become likelier. The test is unchanged.
