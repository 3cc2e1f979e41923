# A block withheld data keys from allowed groups

A model tester blocked `org2/heptad/` in a namespace that was granted to a group of org2. Authorization compares a prefix only with a member's own ID, so the members kept their access. The list of recipients compares it with the group's name, so org2 got no further wraps, not even for its own puts.

The client now refuses every block that covers the names of groups, except that of a whole company, where both agree. Nothing is lost: the only identities under that prefix that can hold a grant are operators, and `heptad/operator/` blocks them. For a stored block, `access diff` lists the group's grant, and `apply` names the block to remove. The unblock then sends the missing wraps.

Execution is unchanged. Refusing the block there could drop one that a restore applies again, and so widen access.

Test: `TestBlockThatWithholdsKeysFromGroupIsRefusedOrReported`. A client of v0.4.0 can still set such a block.
