# What a lagging voter can know

[2550](2550-test-of-succession-and-retention.md) found three faults in M11. Two are fixed, and a part of the third cannot be.

- **A new voter that missed its own promotion** now counts as lagging. `CanMislead` looks at the voters of the later list, not of the earlier one.
- **The halt while growing to seven** is gone, because the candidate again waits for q+1 running voters. That only serves availability, so it needs none of the deleted timers.
- **Confirmations.** `CanMislead` now also compares the untrusted voters with c, and the model counts removed voters and previous roots toward it. So among 3f+2, the removal of an expelled company and the first keys under a new root wait for every voter.

## What remains: the direct removal among 3f+2 (known issue 94)

A voter of five that missed a removal hears two members state one history and two another. In one world, the first pair is the removed company and a Byzantine member. In the other, the second pair is.
The correct pair is all that it can ever hear, so no threshold both lets it catch up and keeps it safe. With eight, two lagging voters give the same symmetry.

**Rejected: to start every removal with an expulsion,** as the tester proposed. The same two companies could deceive the same voter. The attack would only be outside the fault bound, because an expelled company counts toward f.
The price would be real: a routine replacement among four would need all four remaining voters from one round of approvals until the next. Whoever prefers that can run `member expel` first.

**Rejected: a hand-over that waits for every voter,** for the reason in [2202](2202-succession-in-execution.md).

v0.5.0 has the same limit, which its threat model stated for every party that has missed a change.
