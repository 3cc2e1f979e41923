# Nobody rewrapped a removed company's namespaces

A model tester followed the upgrade from v0.2.0 with a removed company, whose namespace had two grantees. A value that one wrote between steps 4 and 5 had only a placeholder for the other. Step 7 relied on each owner's `company rewrap`, and a removed owner runs nothing.

Without arguments, `company rewrap` now also covers the scopes of removed companies on which the operator has a grant. With `--recovery-key` it does not, because that key opens only the company's own. The first attempt failed the command for the grantee that has the placeholder, which cannot repair it. That is now a notice. If the grants name only workloads, no operator can rewrap until the owner returns (entry 1470).

Test: `TestValuesOfRemovedOwnerAreRewrapped`. Cost: one list per company that does not vote.
