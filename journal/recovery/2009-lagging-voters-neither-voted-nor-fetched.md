# Lagging voters of six neither voted nor fetched (`scripts-1`)

Found by a model helper, because the set-up of `member-3` sometimes failed. It is a regression of 1702, and needs more than f voters down.

**Cause.** Of six voters, two are down, two lag and two are ahead. C4 waited for f+1 = 2 members that are ahead, but C1 needs c = 3 to fetch their blocks.

**Fix.** C4 waits only for c members, so both rules have one threshold. With 4, 5, 7 or 8 voters, c is f+1 and nothing changes, unless the replica's state still has a list of six or nine. No safety rests on C4's count: two liars can already tell a replica of seven that it is current.

**That is only part of it.** The lagging voters now follow if they have missed three puts, and not if they have missed 40, or 2 s of an idle cluster. So it helps after a simultaneous kill, and little else. Fetching on two confirmations would reopen 1702.

**Tests.** `TestC4QuorumServesIfFewerThanConfirmationSizeAreAhead` fails without the fix. `TestTwoLaggingReplicasOfSixCatchUpBesideTwoStoppedVoters` is an expected failure.

**Cost.** With six or nine voters, a replica can report itself ready while one more member is ahead of it.
