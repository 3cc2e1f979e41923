# Documents that contradicted each other or a known issue

A reviewing model compared the 17 contradictions of [287](0287-contradictions-in-the-documents.md) with the documents again. Eleven were gone, and six remained in one place each.

| | What remained | Repair |
|---|---|---|
| 2 | The table of errors said "No" for a rewrap, and did not cover a saved grant without its wraps | A paragraph below it |
| 4 | `company rewrap` of several namespaces could exit with 2 to 5 after it had saved wraps | Behavior: it now exits with 1 |
| 9 | The changelog said "within about an hour" | The whole bound |
| 10 | governance.md said to upgrade one replica at a time | A link to the runbook, which has both cases |
| 11 | The changelog said that all credentials open | It names the exception |
| 15 | limits.md said "revoke once", and the threat model twelve revocations | One transaction of three revocations for each of four operators |

architecture.md still said that a session can authenticate a write, which [219](../consensus/0219-every-signature-is-verified.md) ended.

The promises, the attackers' table, the outcome of a write, refusals in an overload, the revocation of an external CA, the hand-over, published wrapping keys and Vault's version numbers
now link to the known issues that limit them. Each limit of the threat model was compared with the changelog and the known issues, not tried; none has been fixed.
