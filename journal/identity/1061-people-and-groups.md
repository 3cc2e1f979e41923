# People log in as workloads with groups, under escaped names

The only human role was an operator, which reads and purges everything.

**What `login` stores.** Storing the ID token would end the login with that token, often after minutes, and cost each command an issuer call.
A refresh token is a long-lived bearer secret on a laptop. So it stores the key and certificate, whose lifetime the rule sets. No other command changed.

**Names.** Every valid path was already the image of itself, so no escape can be both injective and compatible.

| Option | Result |
|---|---|
| `@` as `_at_` or `/` | `ann_at_x` and `ann@x` are one name, or `look_at_me` can no longer log in |
| A filter, `{email:escape}` | Injective, but the obvious template fails, and commands cannot tell whether to escape `_` |
| A hash | Unreadable in audit logs |
| Reserved sequences such as `._at_.` | Chosen. Only claims that contain one are newly refused |

Refusing such claims is not enough: `._at_@` and `@_at_.` contain none and have one escape. The issuer therefore requires that unescaping restores the claim.

**Groups** count only in a certificate from an issuer's login, because an external CA writes any subject. Excess groups refuse the login:
dropping some would make access depend on their order.

**A TokenReview** is not cached and its failure tries no later rule, or a deleted account would still log in. It follows the signature check,
so only holders of a valid token cause requests.

**Found on the way.** `golang.org/x/oauth2` v0.37.0 panics on a device response of `null` (seen in a test) or with a negative interval (read in its source),
and by default repeats each pending poll in a second authentication style.
