# 06: The history checker

## Problem

A run of `rivenmoor.json` records over four million operations: two million loaded keys, two million measured requests and the read-back.
With Zipf 0.99 about 6% of the requests hit one key, and a stall of one second makes two thousand of them concurrent. The promise is one
total order across keys, so the history cannot be split by key either.

## Options

**Search for an order (Porcupine).** It needs nothing from the cluster, but its time is exponential in the number of concurrent
operations. These are valid histories of one key from `generateHistory` in the checker's tests, with intervals widened at random. Each
figure is one run, on an AMD EPYC machine that other jobs were loading.

| Operations | Most concurrent | Porcupine 1.3.1 | Stated order |
|---|---|---|---|
| 10,000 | 5 | 38 ms | 7 ms |
| 40,000 | 5 | 309 ms | 35 ms |
| 2,000 | 18 | 255 ms | 2 ms |
| 2,000 | 41 | over 5 s | 1.5 ms |
| 2,000 | 118 | over 5 s | 1.3 ms |

**Compare versions per key.** Cheap, but it sees no order across keys, and a delete or a conflict creates no version. Not built.

**Verify the order that the cluster states.** Chosen. Porcupine remains as a cross-check where it is affordable.

## Method

A write has the position (sequence number, index) of its receipt. A read states the key as of the end of its last change (R4), and stays
valid until the key's next change. An operation's *floor* is the highest position among the operations, on any key, that returned before
it was sent; sorting by return time and keeping the running maximum gives all floors. The history is accepted if:

1. every write is above its floor, and positions and requests correspond one to one;
2. replaying each key in position order gives every version, value, conflict and "not found" that the clients saw;
3. every read's floor is below the next change of its key.

Placing each read at the later of its last change and its floor then gives a sequential history that respects real time. The positions
are only a witness: a cluster that lies about them can fail the check, but cannot pass it with a history that has no valid order. The cost
is a few sorts. `BenchmarkCheck`, one run each on the same loaded machine, cross-check included:

| History | Time | Allocated |
|---|---|---|
| 4,000,000 operations on one key | 5.3 s | 1.7 GB |
| 4,000,000 operations on 2,000,000 keys | 8.5 s | 1.6 GB |
| 1,000,000 operations on 100 keys, 0.1% of writes unknown | 1.5 s | 0.5 GB |

A value is generated from a write ID that it also contains. So a record takes 76 bytes and holds no pointer, while every byte of every
read is still compared.

With several machines, a floor takes the operations of the same machine exactly, and those of other machines only if they returned more
than the clock error earlier. Widening every interval instead would have weakened the check within each machine too.

## Unknown outcomes

If a read returned the value of a write with an unknown outcome, the read supplies that write's position and version. The other such
writes have no position.

The first design applied one of them only when an answer could not be explained otherwise. That raises false alarms, as this case showed
before any code was written: the key is at version 1, a compare-and-swap from 1 and a delete both time out, a read finds nothing, and a put
returns version 3. Explaining the read with the delete alone loses the compare-and-swap, under the semantics assumed then, in which a deleted key
matches no version. The state machine turned out to keep a deleted key's version for compare-and-swap, but a conflict can still
be explained in more than one way.

So the replay keeps a set of possible states. It stays small for three reasons: unread puts, and deletes, are interchangeable apart from
their floors, so a state only counts them; the next reported version bounds the puts; and a state that used more writes to reach the same
version is dropped. Beyond 131,072 states the check fails as incomplete. Keys without an unknown outcome have one state.

## Evidence

`TestVerdictsMatchPorcupine` generates small histories on two keys, with up to 60% of writes unknown, corrupts one operation, and requires
the same verdict as a Porcupine search over a model of the whole store that includes positions. It runs 10,000 histories. One run with
200,000 had no disagreement, and both checkers rejected 73,037. The model has to include positions: a history with a false position can
be linearizable in another order, and this checker rejects it on purpose. Whatever it accepts must also pass the per-key model that
ignores positions.

## Limits

- A transaction with an unknown outcome is checked for atomicity only if one of its values was read.
- A receipt is matched with its write by position, code and versions. Only the client matches its request digest.
- The harness reads through the quorum, so it does not notice one replica whose copy differs.

## A wrong guess in the generator

The first generator counted a request's timeout from the actual send and allowed 400,000 outstanding requests. On a machine with a load
average of 75 to 115 it fell behind, grew to 8 GiB, and was still sending more than a minute after a 60 s phase had ended. The timeout now counts
from the intended time, and the bound is 100,000.

That was not enough. Once the generator lagged by the timeout, it sent only requests that were about to expire, and answers fell to about
100 in five seconds. A request that is more than one second late now fails unsent; with that, an overloaded run (100,000 keys) still
answered 91% of 33,000 requests/s.

On `rivenmoor.json` with `--rate-scale 0.5 --replica-cores 3`, the check of 3,229,515 operations took 3.4 s and found no violation.
Porcupine covered 200 keys and 116,717 operations of them.
