# A returned owner could not get its wraps

A model tester removed a company whose namespace was granted to one workload, let that workload write, and brought the company back. Step 5 of the return failed: the grantee's operator has the role to repair wraps but no grant, and the workload has the grant but not the role.

The runbook lacked a step, and now has it: the returned owner gives that operator a short grant of `put`, which obtains data keys and reads no value from the replicas. The step also covers a grantee whose grants have expired. The code is unchanged, after two other fixes were considered:

- Letting a recipient's operator obtain data keys without a grant would also give them to an operator whom the owner has blocked.
- Letting a workload repair wraps would let it overwrite its company's one repair of a wrap, which may be the only valid copy.

Test: `TestValuesOfRemovedOwnerAreRewrapped` follows the step.
