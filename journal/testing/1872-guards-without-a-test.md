# Guards of the safety rules that no test needed

**Problem.** The guard of `core-3` existed, but no client's read reached it. 49 mutants covered few of the core's checks, and each costs a build.

**Method.** 103 conditions and statements of the consensus core, the node, its catch-up and its front end were made removable at run time, in one build. One run of each test recorded which guards it reached.
Those tests then ran without each guard, by name and cost, for at most 12 s per guard. So slow tests and real processes were left out.

**Result.** 27 removals survived. A dozen more failed only by accident, such as an expected failure that passed, and got a directed test too.

| Rule | Survivors that now have a test |
|---|---|
| O2 to O5, O8 | A tip after a barrier; a child of uncommitted commands; PREPAREs of an earlier view; a lock without its block; a lock of another view in place of a decision; a time before the parent's |
| V3 | A NEW-VIEW of an earlier view, or without the primary's signature |
| K3, K6 | A peer's binding of another member, or after its expiry, revocation or retirement, also through a snapshot; confirmations after a binding's end |
| C1, C2 | Fetched blocks beside the head; the parent of a forged block; a checkpoint that is overwritten before its digest is synced; the certified digest among over 32 |
| C4, C7, R7 | Serving before the catch-up, during a replacement, under a superseded list or under one without a block |
| C9 | A contradicted block with and without a later list. The threshold of later lists has a test too |

`TestC7HostReadsNoEarlierVersionFromReplacingReplica` is `core-3` with a host's frames. Without the guard, the get returns version 1 after version 2 was saved. It uses four members, so that one replacing member, one lagging one and a liar are a quorum.

**Without a test.**

- The refusal of a backup's proposal is redundant: `recordProposal` verifies the primary's signature.
- `VerifyChain` during a replacement, the second look at the phase in `answerQuery` by itself, and the size limit of `selectEntries`.
- `checkEpochInSnapshot` has only the end-to-end test, and no mutant.
- W7's targets of commands, its minimum sequence and R7's hold are tested below the front end.
- The rules of execution (M5 to M10, W2, S1 to S6), of clients and of channels were not surveyed. They keep their earlier mutants.

**Cost.** The 100 guards take 26 s on four cores, with the build.
