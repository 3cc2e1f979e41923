# A revoked client got "no quorum" instead of "denied"

**Found by** a failure of `TestRunbook` in CI.

**Cause.** For a minute after a refusal for overload, a replica refuses the session of a revoked identity, while the others answer its reads with "not admitted". With three against four, neither was a quorum.

**Fix.** The host counts both together. Each is one member's direct word that the identity is not admitted, and q of them include f+1 correct members, as with q refusals. No value is accepted this way. Writes already counted both. It costs nothing.

**Test.** `TestRefusalsAndAnswersAddUpForRevokedReader` fails without the fix. It also checks that three refusals do not fail an admitted reader.
