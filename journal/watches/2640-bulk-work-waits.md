# The start of a fleet's watches waits, and is not refused

## Problem

At full size, 1,000,000 watches took about 50 s to start, gateways refused over half of all requests, and hosts dialed ([2403](../performance/2403-independent-requests-at-full-size.md)).
The simulated fleet shows the same with 140 hosts that each start 30 watches. The limit on spare capacity ([2501](../overload/2501-spare-capacity.md)) does not prevent it, because that starts at no limit.

1. All first reads fit the initial windows, so they reach the members at once, and gets wait behind them.
2. The gateway then refuses bulk requests. Each refusal costs a copy, a repetition and in the end a standby.
3. A check names subscriptions that no member has yet, so it is inconclusive, and the host reads the changes of all its watches.
4. After 5 s the first reads time out, and are repeated as gets.

**The refusals for unavailable history** have one cause in the simulator. Of 18,700, all but 29 were of a read in the middle of its request. All were at least 2 s after their row had arrived, or in a later round.
A request with many reads keeps its block between its turns on a worker, and a member keeps 2 s of history. That is a symptom of queues of seconds at the members, so I removed those and changed nothing there.
I could not confirm that the 237,000 at full size had the same cause.

## Decision

Rules F5 and H1 to H3 of [request-path.md](../../docs/internals/request-path.md).

| Question | Chosen | Rejected |
|---|---|---|
| Where does the work wait? | In the gateway's fair queue, which reports that every second | A time at which to return: the spare capacity changes tenfold within seconds. An invitation in place of the request: it needs a reservation in the windows, and sends everything twice |
| How is a dead gateway noticed meanwhile? | A report holds for 1.5 s | A long timeout for bulk work: a host that only lists would wait that long for every failover |
| What bounds a Byzantine gateway? | Time per lane, so that callers with short timeouts do not reset it | The members' load: a busy member always reports some, and idle ones also follow an outage at a correct gateway |
| What rate does a start get? | A quarter of the gets at first, and a tenth more per 100 ms while reads wait and members are not saturated | The rate of other bulk work: its minimum is a 64th, or 15 minutes for a million, and machines with steal look saturated at any load |
| How does one host start 10,000 watches quickly? | Its requests need no credit while at most four wait and none is at the members. That also holds for its large writes, which a starved machine had held for seconds | A high initial rate, as in the second row below |
| What does a check cover? | All but the ranges of IDs in transit | A digest that can be updated by XOR: a gateway chooses which subscriptions arrive, so it could search for a collision. Delaying the check: nothing would show an outage |

## Measured

One simulated run each, with all watches starting at once. "Least" is one read per get and per watch. Hosts also fetch keys and read changes, which it omits.

| 4,200 watches beside 700 gets a second; a replica evaluates 2,100 reads a second | Duration | Gets on time | Refusals | Repetitions | Dials | A replica's reads; least |
|---|---|---|---|---|---|---|
| Before | 12.5 s | 72.1% | 3,172 | 3,148 | 516 | 21,874; 12,974 |
| After | 6.6 s; 3 s would use all idle time | 100% | 0 | 1 | 0 | 8,956; 8,800 |

The steps were measured on slower replicas, where one host's request occupies the only core for 33 ms. At full size it takes about 2 ms of one of eight.

| 300 gets a second; 900 reads a second | Duration | Gets on time | Refusals | Repetitions | Dials |
|---|---|---|---|---|---|
| Before | 36 s | 43% | 6,896 | 7,799 | 1,246 |
| Waiting and checks with ranges, at an initial rate of 8,192 a second | 33 s | 77% | 2,179 | 4,434 | 686 |
| The rate starts at a quarter of the gets | 20 s | 99.7% | 0 | 219 | Not recorded |
| Later, with a higher minimum in a congestion and two other changes | 22 s | 99.1% | 0 | Not recorded | 5 |
| A member's rejection for its load excuses a standby, like a gateway's refusal | 22 s | 99.1% | 0 | 416 | 0 |

The remaining repetitions there are samples, and copies of gets that waited behind several gateways' first reads.

## Work per event

For H hosts with W watches each, at each member. S is the number of sessions of a host.

| Event | Least | Before | After |
|---|---|---|---|
| All watches start | H requests; HW subscriptions and reads | Also H reads of the head; each refused request again; HW reads of changes per 5 s meanwhile; and the values again after 5 s | Also H reads of the head. The gateway sends each waiting host one item a second |
| Nothing changes | H checks per 5 s, independent of W | The same | The same |
| A key that k hosts watch changes | k hints and k reads | The same, but the reads shared requests with gets, which then waited for the block too | k hints and k reads |
| A member returns | H handshakes, HS proofs, HW subscriptions | Each subscription named its first cursor, so the member searched the change log from there, or hinted | It names the cursor of the last check |
| More than f members lack the subscriptions for good | HW reads per 5 s | The same | The same |

## Further changes

- **A rare change is not paced.** A member spaces a host's hints by up to 320 ms, and the host its reads of changes by up to 640 ms. So a host with a busy watch got the key that all hosts watch late. Both now skip the pacer for that.
  The timeline of the full-size run shows no rise of late reads in the seconds of that key's changes, beside a high background.
- **A source of first reads gets 200 ms more.** By the code, it alone reads 100 values from its disk, so it was overdue after 10 ms, and up to f further members repeated that. The simulator has no such cost, so this is not measured.

## Wrong guesses

One second of the large fleet's recovery from an outage had 98.8% of the gets on time, where 99% are required. I first blamed the class of the read that follows a failed check, and then moves of starved hosts. Neither change helped.
Those reads had waited at the gateways beyond their hosts' timeout, and were evaluated for nobody once the members were back. The reads of running watches therefore do not wait.
