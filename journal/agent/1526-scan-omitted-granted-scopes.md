# `SCAN` of a company omitted the caller's prefixes and keys (`followup-5`)

Found by a model tester.

**Cause.** The list visited only namespaces with a grant of their own, while events also used the grants inside namespaces.

**Fix.** Both use `listTargets`. `SCAN` lists each readable target that no listed one covers, in byte order, and `LIST` includes their namespaces.
A namespace that is deleted during a `SCAN` is skipped; it used to turn the whole answer into 404.

**Test.** `testScanIncludesGrantedScopes`, with nested grants, single keys and pages. It replaces the expected failure.

**Cost.** A list of a company also reads its grants. `LIST` can name a namespace whose own `LIST` gets 403, as it already did for a writer.
