# Translating Vault's policies without widening access

**Problem.** Grants only add up, and cover a prefix or a key. Vault applies the one rule with the highest priority, across all of a token's policies, with wildcards, denies and templates.
A model tester's translation by hand was wider than Vault on 11 of 132 requests, and narrower on 21.

**Options.**

| Option | Result |
|---|---|
| Translate rule by rule | Wider: a specific rule with fewer capabilities is a deny too, also from another policy |
| Evaluate every existing key, and grant those | Exact, but 100,000 scopes, and no later key is readable |
| **Bound the capabilities under each prefix** | Chosen. A prefix gets what every possible key under it has, and the pass descends only where more is possible |
| One group per role | Always exact, but loses the policies' names and repeats shared grants |
| **One group per policy, unless rules of two interfere** | Chosen. The test for an override looks at patterns, not keys, so a later key cannot make the sum wider |
| A group per template value, from a claim | A group template holds one claim, and policies use two. The claims are in the workload's name instead, and an ID prefix stands for the values that are unknown |

**What the rules were checked against.** Vault's `acl.go` and `policy.go`, and then Vault 2.0.1 on random policies: `sys/capabilities` for the evaluation, and logins to both systems for the result.
Easy to miss: a list also tries its path without the slash, before wildcard rules with it; `a/+b` has a wildcard's priority; and entities and identity groups add policies, which can deny.

**Wrong guesses.** The property "no approximation listed means no narrower access" failed twice. Both were lists that a rule allows by the path without its slash, which matches no key, so the pass never saw the rule.

**`write` is strict.** The common policy with `delete` on `data/` becomes `read-put`, because `write` also undeletes and destroys. That is listed, and a reviewer can widen it.

**`list` includes metadata.** One bit serves the common policy `metadata/*` with `read` and `list`. Metadata is not encrypted.
Its one trap was in the state: an outer grant of any kind had opened the versions under an outer data key (`TestOuterListPermissionOpensNoVersionUnderOuterDataKey`).

**Verification.** Asking Vault about 1,000 identities, 100,000 keys and five paths is 500 million checks. So keys are partitioned by the deciding rules and permission, and Vault answers for 16 of each class.

**The tester's installation** now has no wider and no narrower access to a value in 96 requests. Twelve lists and metadata reads are wider, because `read` shows names.
