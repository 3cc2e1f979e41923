# The 25 contradictions of v0.4.0's documents

A model reviewer listed them. Another model compared each with today's code and documents, by reading. "Text" means that the product was right, and one statement was a slip or out of date.

| # | Subject | Verdict |
|---|---|---|
| 1 | A renewal by v0.1.0 | Text. b29f3236 ends it with its CA, so the threat model's item is deleted. 1791 had taken that item for true |
| 2 | Two minutes, or a locked block | "Never applied later" is impossible, since a locked block must commit. W7 gives what a caller can observe, and the client's documents now say that |
| 3 | `ErrDenied`, or W5 | No conflict. `Session.Write` of `connpool` returns `ErrOutcomeUnknown` for a refusal after the write was sent |
| 4 | Definite errors of several writes | Product fixed (1494) |
| 5 | An issuer's data directory | Text, already corrected |
| 6 | Keys under a revoked CA | Product fixed (1569). A server's channel certificate alone counts for nothing (1791) |
| 7 | Links to absent known issues | Text. The rollback's link leads to the threat model, and the protocol names no absent exception. The soak's growth is explained (1753) |
| 8 | Damage to a WAL or key file | Product fixed (1450). Damage to both copies is a known issue |
| 9 | Refusal or collapse | Product partly fixed (1597). The README names the collapse among the known issues, and its limits link there |
| 10 | Imported version numbers | Text. An import must keep Vault's numbers, and the agent refuses a `cas` with them. The reference names the exception |
| 11 | Who may back up | Text of the help and of one item |
| 12 | Who may audit | Text of the help |
| 13 | q-f records, or q | Text of the help. Liars need not record |
| 14 | Records of watches | Text. `RecordRead` sees a watch's start and each get of `WatchSecret`, and not the batched reads of changes |
| 15 | Stale data keys | Text of the glossary. The cluster knows no group's members, so it cannot see one leave |
| 16 | An issuer's readiness | Text, on two pages |
| 17 | Slow primaries | Product fixed (1703). The stall of 300 ms is a known issue, and the test's description now names its hosts |
| 18 | O9 and small writes | O9's unconditional sentence is impossible beside a bound on small writes: backups cannot tell that primary from one that imitates a slow link. It names the condition |
| 19 | The published password | Text. No rotator can keep a database from being restored |
| 20 | Comparison of answers | Both were inexact. `isComparable` selects gets and probes, and a comparison needs over q answers |
| 21 | Connections of a `Client` | Text of the Go documentation, from before gateways |
| 22 | A deferred revocation | Text of the Go documentation. A repetition revokes the last key at once |
| 23 | Revocations in debt | Text of the data model. `takeFreeSlot` admits four operators |
| 24 | A deleted namespace's data keys | Text of the help and the Go documentation |
| 25 | Tokens after a restart | Text. Only batch tokens outlast it |
