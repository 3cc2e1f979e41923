# Idle subscriptions scan every scope (`soak-4`)

Found by a model tester.

**Symptom.** Beside another company's 40,000 scopes, about 100 subscriptions overload the agent's connection to the replicas.

**Cause.** `listTargets` lists each company's namespaces and grants at the start and every 20 s, and both queries visit every scope.

**Not fixed.** No code was tried. By reading:

- Where a page ends is part of its result, so a replica cannot skip scopes without new rules.
- One shared poll per agent could spare idle subscriptions the scan, but not new ones, nor any after a grant changes in that company.
- A set of grantee companies per owner would pass the reproduction, but not help beside the subscriber's own company's scopes.

**Design.** An index from principal to scope under new rules, kept in `saveNamespace` and at a scope's deletion, and built in bounded steps after the switch. It must count toward the quota and
survive a restore. A query then reads the entries of the reader's ID, its prefixes and its groups.

**Test.** `TestListOfOwnGrantsScansNoOtherScopes` is expected to fail.

1825 has the fix.
