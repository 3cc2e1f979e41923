# Which rules for earlier member lists execution can enforce

Clients of v0.4.0 approve changes without the checks of [1430](1430-quorum-of-an-earlier-list.md).

**Enforced** (`SingleReplacement`, revision 4). A second pending replacement is refused. That needs only the list, and blocks no removal: q companies can remove the first candidate. `TestM9ExecutionRefusesSecondPendingReplacement` fails without it.

**Not safe to enforce:** the count of an earlier list's possible voters. A client uses statuses, but the log's only proof that a voter has left a list is two installations of keys. Three variants were worked through, and none was built.

| Rule | Why it fails |
|---|---|
| The client's formula, with each unproven voter as lagging | It passes the attack of 1430, because the removed company is unproven too. And a Byzantine member that rotates twice at once raises the count, which blocks its own removal until the others have rotated twice |
| Refuse if any subset of the unproven voters would regain a quorum | Each second change waits for two rotations, also in an emergency. After two removals from a list of seven, two Byzantine members that never rotate block each other's removal for good |
| Refuse whenever the count reaches a quorum | After three removals from a list, no change passes again |

A sound rule needs a new command by which each replica logs that it has left a list. It would protect only after the switch, by when every company has a current client.

**Impossible.** Three removed voters of seven and two Byzantine members are a quorum of that list. A client that has only that list cannot tell them from the cluster.

**Test.** `TestM9ExecutionGivesNoEarlierListItsQuorumBack` is expected to fail.
