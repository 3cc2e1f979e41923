# Review of the tests after the deletion of streams

A model that had written none of the changes compared the tests, checkers, known issues and CI steps before and after the deletion.

| Finding | Evidence | Change |
|---|---|---|
| Known issue 59 went with its test, but not its bug | The ported script counts 544 repeated uploads for 40 puts. The old one allowed 40, in that path's count | Row and test are back |
| So did 69 | The fleet's script only logged its onset: 1,742 reads a second on time, at a capacity of 3,000 | The row is back, with an expected failure |
| 61 is gone, but nothing showed it | A new host reads after 4.5 s. The old limit was 25 s | The script is back, with 10 s |
| The failover script timed each attempt of a put | It allowed any number of lost races, another put's loss restarted the clock, and no put loses a race in the present schedule | The original assertion is back |
| Five tests of `frontend` had no successor | No unit test reached the check that a repeated page of a watch needs its own authorization | Ported to `responder`. All pass |
| A response with only the missing bodies was charged by its own size | One peer had 719 MB of blocks decoded on the node's goroutine, where its rate allows 53 MB | It is charged as the whole block |

Accepted: the forged heads of [3120](3120-a-forgery-that-no-host-can-prove.md), and the watch checker's longer retention, which removes no check and adds one.

**Open.** [2861](../request-path/2861-successors-of-the-scripts-of-streams.md) and [2600](../request-path/2600-the-change-of-the-default.md) map only the scripts and the socket tests. About 200 unit tests of the deleted cores have no such map, and only those of revocation and watches were compared in full.
No successor was found for a read's quorum at every cluster size, the longest epoch record at a host, or a host under random faults outside the simulator.
