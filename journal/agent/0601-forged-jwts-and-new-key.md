# Forged JWTs could get a login under a provider's new key refused

**Found** as the limit of journal 457, from the code.

**Cause.** Loads of a provider's keys are limited by rate. At that limit the issuer refused a JWT on keys from before its arrival, and a refusal is final: `sync` and a starting agent exit.

**Fix.** A JWT that matches no key is refused only after a load that started since its first presentation. Until then the issuer answers "unavailable", which every client repeats. It remembers 16,384 such JWTs per provider.
A later rule with other keys still accepts its JWT at once, because that never matches the earlier rule's keys.

**The same mistake elsewhere.** Each rule verified the signature again. If a load brought the new key between two rules of one provider, the later rule named the workload. They now share one verdict.

**Rejected.** Waiting in the issuer for the next load would hold a host's connections, as before journal 457. The claim `iat` does not show when a key was published.

**Cost.** At the rate limit, the refusal of an invalid JWT and the first login under a new key take up to 5 s and a load.

**Tests.** `TestNewKeyIsAcceptedAfterForgedTokens`, which had been expected to fail and now repeats its login as a client does; `TestInvalidTokenIsRefusedAfterNextLoad`, `TestLoadBetweenTwoRulesDoesNotSelectLaterOne`
and `TestTokenOfLaterRuleDoesNotWaitForLoadOfOtherKeys`.
