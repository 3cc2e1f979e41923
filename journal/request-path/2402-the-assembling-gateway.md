# Rounds and admission at the gateway

## Problem

The gateway now runs R5's rounds and sheds load (F3) for thousands of hosts. The host's old `ReadRound` asked few members, allocated per answer, and moved from floor to floor on timers.

## Rounds

Every member is asked at once, so the gateway never widens a request. It needs a second round only for a result or for a write in flight.

| Option for differing statements | Result |
|---|---|
| The highest floor first, the next one after a timeout (the old host) | Each false future floor costs a timeout |
| The q-th lowest floor first, the next one when that has failed | Each false past floor costs a round trip |
| **Every floor at which q members can answer, at once** | At most f+1 floors. A false one costs rows and no time. Floors with equal statements are merged, so a write in flight costs one row per lagging member |

Two near members that always lie would make every read start a useless round, since the first five answers never match. So a member that missed over half of the recent quorums
is no reason for a round until the others have answered or are late. `TestMembersThatUsuallyLieCauseNoSecondRound` then counts none.

A randomized test with two arbitrary members (`TestReadIsDecidedBesideAnyTwoFaultyMembers`) found two wrong guesses, after 1,109 and 2,071 cases:

- **Waiting eight times longer for each further source,** to spare slow links, let two members that match and then fall silent hold a read for 890 ms. The margin now grows by 20 ms, and at most f+1 further sources are asked at once.
- **Merging floors whenever the member had any row open** left a read undecided for good. The open row was for a false future floor with the same statement. A floor is now skipped only if no open row is for a higher one.

It has passed 30,000 cases since.

## Windows

| Signal | Why not, or result |
|---|---|
| On or off, by the age of the oldest unanswered batch | By calculation, three times the capacity builds a queue of 230 ms before a 78 ms link reports it, and the member then idles for a round trip |
| The round trip above its minimum, as in Vegas | The minimum creeps up in a lasting overload, and a change of route looks like one. Writes have no usable minimum |
| **The queueing delay that the member reports** | One controller for all classes. A member that lies about it changes only its own window |

The window is the member's rate times the transit time plus a target delay, which by Little's law leaves that delay in its queue. It shrinks only if *every* row of 100 ms has waited too long, as in CoDel,
so a pause refuses nothing. Without congestion it has 2.5 times the room in use.

In the package's model (seven members of 10,000 reads a second on four sites, 500 hosts that never retry, 5 s at three times the capacity):

| Members | On time, of the capacity | Rows per timely read | 0.5 s later, at 80% |
|---|---|---|---|
| Correct | 97 to 99% | 7.1 to 7.2 | All on time |
| Two answer falsely and at once | The same range | The same range | All on time |

One read with its seven answers costs the core 3.6 µs on a busy machine, and no allocation (`BenchmarkRead`).

## A member can attack hosts through a correct gateway

The gateway forwards notices without reading them, and a host's connection closes when its queue overflows. So one Byzantine member could have closed every host's connection at every gateway.
Each member therefore has an allowance per host, which that host's requests refill.
