# A token without its groups claim escaped a block

**Found by** a model tester (`user-8`). A member of a blocked group left the scope `groups` out of their own `client.toml`, and read the namespace through another group.

**Cause.** `buildNames` treated an absent claim as an empty one.

**Fix.** A login is refused if the groups are unknown: the claim is absent, is an object or a Boolean, is named in `_claim_names`, or is an unverified `email`.
No later rule takes over. A row of `TestGroupsComeOnlyFromTheRulesTemplates` asserted the bug, and now has an empty array.

**Rejected.** A setting for providers that omit an empty array: it would bring the bug back for exactly those. A group that has everybody solves that at the provider.

**Not changed.** `allowed_groups`, and a rule with fewer groups, are the operator's own statement of what a certificate holds. The issuer does not know other companies' blocks. The guide says so.

**Cost.** At such a provider, a person without any group cannot log in until they have one.

**Tests.** `TestTokenWithDistributedGroupsClaimIsRefused`, `TestTokenWithUnknownGroupsIsRefused`.
