# Execution enforces the succession of member lists (`check-2`)

**Problem.** A candidate checked once that enough voters followed, and then repeated its command for ever. It replaced a voter 70 s after two others had stopped, and the previous list forked the log.
That was the latest of a dozen corrections since 1305, each to a client's check, a timer or a threshold. All had three causes: f could fall, a replacement was one step, and the log did not show who had left a list.

**Design (M11).** f never falls, a replacement is two steps, and each replica logs the list that it has started. That rides on INSTALL-KEYS, so it needs no new command, and it retires the keys of the previous list.
An expelled company counts in n and toward f, so an expulsion weakens nothing and never waits. `promotion.go`, `earlier_lists.go`, `GetConfirmationSizeSince`, the contradiction threshold and the special case of `ChooseMemberList` are deleted.

**The model refuted two versions of the rule.** Both were counts of sets, like the review's proposal.

| Rule | Counterexample |
|---|---|
| Check a step only if it adds to an earlier list's untrusted voters | A returning company raises f, and its own return cancels that in the count |
| Refuse if the lagging, ended and Byzantine voters are a quorum | Up to n-q correct voters can lock a rival block in an earlier view, send their COMMITs, and then execute the barrier and leave. Those COMMITs can still arrive. With the ended and Byzantine voters, they commit the rival at a single lagging replica |

The second shows that the number of lagging voters does not matter. Either two quorums still share a correct voter, or nobody may lag. That also holds for the current list, so a direct removal among 3f+3 is unsafe, and so are a member's first keys under a new root.

**Rejected.**

- Discarding old votes by their age: a timer would carry safety again.
- A hand-over that waits for every voter when f rises: one crash during that step would halt the cluster. The replica that misses it tolerates the previous f, which the threat model states and the model shows.
- Finishing a removal automatically once all have logged the list. It needs a kind of step that v0.5.0 cannot follow, for every removal.
- A confirmation size of f+1 among 3f+3 voters, which would end known issue 50. Two Byzantine members could then mislead a replica that has missed the growth from six to seven.

**Cost.** Each change of the list rotates every member's keys. A replacement needs q approvals twice. A removal waits for every other voter, until that one is expelled.
A process that has been offline since a cluster shrank and grew under earlier rules needs a current trust file, because its special cases are gone.

**Model.** `model_test.go` calls the product's rules. It runs PBFT message by message for one list, and any number of later changes. The default run covers 4 to 7 members, and seven controls each find a violation without one rule.
`-large-model` adds lists of up to nine, with 8.0 million states and no violation; seven voters have 4.7 million. The lists of eight and nine fix the block that each view proposes.

**Replaced tests.** The reproduction used `--replace`. `TestM11ReplacementWaitsWhileFirstListWouldRegainItsQuorum` has its faults, with the removal as a second step. The tests of overlapping candidates and of one-step replacements went with those features, which `TestM11ChangesAreSingleSteps` shows to be refused.
