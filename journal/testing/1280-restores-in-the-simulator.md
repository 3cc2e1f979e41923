# Restores in the simulator

## Problem

The simulator ran grants beside writers and revocations in four fixed seeds, and no restore. The merge had unit tests
and the procedure had end-to-end tests, but no test ran a restored cluster under faults and liars.

## Options

| Option | Covers | Decision |
|---|---|---|
| Merge and apply at the end of a seed, then query the state | The merge and the first state | Rejected: `state`'s tests do nearly that, and no replica would run on the result |
| Replace the genesis record inside one `Simulation` | Everything | Rejected: hosts, gateways, vote histories and the adversary all hold the cluster ID |
| A second `Simulation` that continues the time, the random stream and both models | Everything but messages of the old cluster that reach the new one | Chosen. The ledger needed only a base sequence number |

The grant model moved from a test into the package, and now checks each block when it is executed. Seeds below
2,000,000,000 keep their options. Seeds with a restore omit member list changes, suspensions and clock steps, whose
effect on grants and on the quorum of approvers the model lacks. They restore once, and no liar claims a false withdrawal.

## Results

Three mutants fail 16 fixed seeds: versions that continue from the source, a withdrawal that any approver can clear, and
a held revocation without effect.

Seeds 2000000311 and 2000000522, two of the first 600, found a defect of the product. A company that had not approved
started on an empty disk beside other empty disks, and met C4 at sequence 0. It requested keys in the restored genesis
record's epoch 0, which lists no key. Epoch 1 adds the approvers' keys within generation 0, so it contradicts that claim
(W3). The replica repeated the invalid INSTALL-KEYS and did not vote for the rest of the run. It now requests no key in that epoch.

Seed 2000003489 found a second one. An approver started on a wrong directory before its issuer had any position, and
reported that directory's. Its right disk then counted as old. A replica now reports no position in that epoch.

## Failures

The first version seeded the second simulation like the first. Its hosts drew the same session IDs, and nearly every
seed failed with `CODE_REQUEST_NUMBER_REUSED`.

Seed 2000001590 showed a second defect of the simulator: it started member 0's clients when the ledger executed the
confirmation, before the receipt, so a correct read could still answer "not admitted".

These seeds later got one random stream per component, so the numbers above no longer replay those runs. Earlier seeds and
the scripts keep the shared stream, because the regression seeds would otherwise change.

Seed 2100002950 sent a replica with an intact disk into recovery. A start on a wrong directory had asked for new keys, because it counted the member that was absent
from the restore toward the quorum that would order them. A directed script shows that request, and members without a key no longer count. The seed itself no longer replays.
