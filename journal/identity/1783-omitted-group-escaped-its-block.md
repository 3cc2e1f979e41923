# A group that a login omitted escaped its block

**Found by** a model tester ([1568](1568-missing-groups-claim-escaped-a-block.md) left it open). A member of a blocked group selected a rule without that group with `--role`, or `allowed_groups` dropped it.

**Cause.** One list of groups served grants and blocks. An omission fails closed for the first, and open for the second.

**Fix** (`OmittedGroups`, revision 4). A certificate also has a 4-byte digest of each further group that any rule of the provider yields for the subject, before `allowed_groups`. These match only blocks.
If a claim is missing, or there are over 256, one digest stands for all groups of the company. A rule counts if its bound claims hold, or if one is absent and the rule yields the same workload.

| Rejected | Why |
|---|---|
| Adding those groups to the certificate, as the first test demanded | A role for least privilege would gain their grants at the upgrade, and 32 groups are the limit |
| Refusing a login that omits a group | It ends `allowed_groups` and every role with its own groups |
| Asking the cluster for blocks at the login | A later block would miss the certificate |

**Before the switch** nothing is possible: v0.4.0 must give the same verdicts. A key that has signed a write before the switch can write without its chain until that certificate expires.

**Cost.** Up to 1.4 KB per certificate. A client keeps no resumption token of over 1 KiB, which many digests cause. With 256 of them, a collision denies access with a probability of 2^-24 per blocked group.

**Tests.** `TestBlockCoversOmittedGroup` fails without the fix. `TestLoginKeepsGroupThatMayBeBlocked` now requires the group among the omitted ones, and `TestPersonLogsInWithBrowserOrDeviceAndRole` blocks one on real processes.
