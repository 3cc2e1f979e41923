# Blocks that cannot execute, and the cost of a member's messages

## Problem

A Byzantine primary signed a PREPARE of the current epoch for a block whose header named the previous one. It sent the body in a second
message, under an unsigned ballot that matched the header. That vote was rejected, but the body was stored because its digest was expected.
Every correct replica committed the block, failed to execute it, and failed again at each restart.

## Why the checks missed it

- The product compared the header with the ballot of the *same message*, and the ballot with the epoch in another function whose result was
  ignored. Of the four places that stored a body, three compared the header with the epoch.
- The liars varied the header, and then copied its epoch into the ballot, so the two never disagreed.
- They varied each recipient's copy separately, and a block needs a quorum of identical copies.
- A variation was one message. The attack needs two that share a digest.
- The fuzzer of peer messages has one member that cannot sign, and runs in epoch 0, which has no predecessor.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where to check | `storeBlock`, the only way in for a body | A fifth check at the caller |
| The way back | A block with the original rules executes in any later epoch than the one it names. No correct replica prepares a new block with those rules, so only a log of the first release can hold one | Dropping the block: some replicas hold only a lock on its child, so all would have to agree on where to cut. A restore: a new cluster ID for a log that is intact |
| Member list steps | Verified in `DecodeMessage`, on the sender's goroutine | Remembering the verdict across connections, which leaves the first verification on the node's goroutine |
| Vote signatures | They stay on the node's goroutine, under a budget per member that outlasts its connections: 4 checks per committed block and 1 per millisecond, so at most about 2.5% of a core beyond a correct member's share | Verifying them on arrival: only the core knows that a quorum is complete, so every replica would verify 12 votes per block instead of 8 |

The other preconditions of `Machine.Execute` are the sequence number and the parent, which `traceChain` follows by digest, and the protocol
version, which q companies decide.

## Result

The liars now vary encoded blocks and requests by reflection, send all recipients the same variation, and send up to eight messages about it
whose ballots take each field from the header or from the original. With the check removed, the ordinary campaign from seed 900000 reported the
fault at seeds 900378 and 900396. `TestVariedProposalsStopNoCorrectReplica` concentrates on such proposals and finds it in CI.

Seed 731001513 was the simulator's error: a rollback lost keys whose INSTALL-KEYS was still queued, and the member counted as correct
again after another member's barrier. It now stays faulty until that key generation has passed.
