# A restore undid the rewrap to a new recovery key

**Found by** a model tester (`operator1-3`). A company lost its recovery key after the backup, and replaced it. After a restore everything worked, but its only recovery key opened no earlier secret, which it would learn when it lost its issuer.

**Cause.** The source's wraps are for the previous key, and nothing shows which key a wrap is for.

**Fix.** The issuer of a restored cluster wraps its company's data keys to the published recovery key, once for the life of its data directory. It accepts only a key under its own root. Doing so only for companies with
a new root would miss a backup taken between that decision and the rewrap. A step in the runbook alone would be forgotten without a symptom.

**Cost.** One read per data key version and one write per 128, with `repair_wraps` entries in the audit log. A wrap of an earlier release gains a repair, which counts toward the quota. An issuer may now list its company's
namespaces and read their wraps without naming a subject; it could always name an operator.

**Test.** `TestLaterRecoveryKeyOpensRestoredSecrets`. The script passed 3 of 3 runs.
