# A removal gave an earlier member list its quorum back

Found by a model tester of the fix in 1305, on real processes.

**Symptom.** Seven voters added an eighth and removed another while two were down. Those two, the removed company and two rolled-back members forked the log of the first list.

**Cause.** Each hand-over compares two adjacent lists. The addition counted a member as having left the first list, and the removal then freed that member from the fault bound.

**Fix.** `checkEarlierLists` runs before a client signs an approval. It refuses a change that raises an earlier list's possible voters to a quorum, and names the voters that lag.
That a voter has left a list is a durable fact, so the check has no race, and q approvals include a correct company's. Removing a voter that lags never raises the count, so nobody can block its own removal.

**Rejected.**

- A longer wait in the hand-over halts the cluster while the two are down.
- A rule of execution needs proof in the log, and so a rotation by every member after each change. It would protect only after the switch of the rules.
- Statuses alone: every voter that is down would count as lagging behind every list, and after two removals would block all others. Two installations of keys prove that it has left. My first version counted generations, which a suspension raises too, so the member must also have an active key.

**Test.** `TestM9RemovalGivesNoEarlierListItsQuorumBack`. The tester's script now ends at the refused removal.

**Cost.** A removal can be refused until a lagging voter has caught up or is removed. The check reads about log2(epochs) records per earlier list.

**What remains.** Clients of v0.4.0 approve without the check. Once three of a list's seven voters are removed, they and two Byzantine members are its quorum whoever has left it. Only a client whose trust file still has that list can be misled, and no rule of the cluster can prevent that.

**A model tester broke this** with two replacements that were both approved before either candidate started: each check saw only its own. No approval precedes a promotion, so a client now refuses a second pending replacement (`TestM9SecondReplacementWaitsForTheFirst`).
