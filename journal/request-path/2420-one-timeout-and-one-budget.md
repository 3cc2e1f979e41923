# A host with one timeout and one budget

**Problem.** The streams' host had 41 mechanisms that send something besides a first copy, and an overloaded fleet searched for gateways instead of waiting
([2401](2401-independent-requests.md)). `core/host` replaces them by F1, F2 and F4 of `docs/internals/request-path.md`, which has the constants.

**Method.** One host runs against real gateway cores and scripted replicas on a simulated clock. Each mechanism was then removed in turn. Of 30 such edits, 17 at first failed no test.
Fifteen got a test, and two mechanisms were deleted.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Does the timeout free the window? | No. It only causes a copy | A host 250 ms from its quorum exceeds any useful fixed bound on every request. It must not treat that as failure |
| When has a copy won? | When the original has taken twice as long, plus 20 ms | "Within the timeout" never lets that distant host leave a lost gateway |
| Who proves that the members are idle? | q-f bound reports of a short delay | With "at most f report a delay", a standby wins by withholding the reports |
| How long does load excuse a gateway? | Until 2 s pass without a decision | Otherwise a gateway that refuses everything keeps its hosts for as long as the members are slightly busy |
| Floor of the budget | It spends what has accrued | A floor that adds to the tenth gives a host with 7 requests a second 1.24 messages per request (calculated) |
| One floor, or several? | One each for requests, commands, dials and channels | A shared floor lets repeated requests starve the dial on which they depend |
| Backlog after an overload | One batch at a time, in the bulk class, free after a success | The gateway's shedding then prefers new reads |
| Acknowledgments for subscriptions and repairs | None | A lost one shows in the next watch check or read, which must be handled anyway |
| Proofs in first copies | Until q members accept | Waiting for all lets one Byzantine member add a chain to every request |

## What failed

- **A refund for a successful repetition** was meant to drain the backlog. Copies had spent the whole budget, so one refund never reached the half that repetitions may use. A flag per lane replaced it.
- **Judging a race at once** moved hosts in an overload. A gateway holds a refusal for up to 100 ms, which is longer than the timeout. The host now waits 250 ms unless the members are idle.
- **A gateway that answers 1 ms after the timeout** was never left. Each original was decided before its copy, and the copies took the budget that samples need. Such copies now count as samples.
- **A penalty of 1 s for a failed standby** made the host return to it before it had tried the next. A revocation behind three gateways that drop it took 5.3 s, and under 3 s with a penalty of 10 s and with batches that outlast their copies.
- **A host that only asks for statuses** never got an account at its gateway, which needs f+1 reports on one request, and would lose its connection every 10 s. It now sends one empty request to all members.
- **Deleted:** keeping the newest refused batch open for a copy, and excusing an original that lacked a channel. The reserved half of the budget and the grace period already cover them.

## Measurements

| | |
|---|---|
| Allocations of a get in the core | 1, its result (`BenchmarkGet`) |
| Heap of a host with 20 sessions, without tokens | 70 kB, about half of it the members' parsed certificates (`BenchmarkHostMemory`) |
| Requests per read while gateways refuse two thirds, for 30 s | Below 1.15, without a dial or a change of gateway |
| Reads on four sites when the gateway falls silent, one per 20 ms | At most 7 of 250 take more than 45 ms, and none 180 ms |

## What remains

- A gateway can delay every write by its timeout plus the copy's duration. A write's copy is fast because the original has had it ordered, so it proves nothing.
- A gateway that holds hints until the next watch check, and then delivers them, is not detected.
- The host no longer sees minority statements, so only the check of the members counts outvoted answers.
- The read of the membership that precedes the revocation of a signing key is a bulk read, because members accept it in no other class.
