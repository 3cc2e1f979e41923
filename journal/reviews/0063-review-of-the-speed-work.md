# Review of the speed work

## Problem

The speed work changed two consensus rules, rewrote the relay and the state store, and added caches and reused buffers throughout. This is
a model-written review of everything since commit 21ebd8d, against P1 to P6 and the limits on what one client or member can consume. The
method was reading, a search for counter-schedules, and a failing test for each suspicion. It is no proof.

## Found

No schedule was found that loses a saved write, gives a wrong answer or discloses a value.

| Defect | Evidence | Outcome |
|---|---|---|
| **Deadlock (P4).** A starting replica records first statuses at S (C4). The others lose power and return at S-1 (O5), and f stay down. It waits for S without voting, and S needs its vote | `TestC4ReplicaDoesNotWaitForDecisionThatItsPeersLost` | A lower status replaces the first. That equals a later start, so it is safe |
| **One client stalls all writes.** Chains were verified in the shared admission batch. A write of 1 MiB also left each other company one write per batch | `TestExpensiveWriteDelaysOnlyItsConnection` | Such writes are admitted on their own connections |
| **An untrusted chain costs 210 ms** (three RSA keys of 28,000 bits; 45 ms with P-521), because `crypto/x509` starts at the leaf. That was so before, but now held one of few session slots, before any authentication | Timed once: 0.2 to 0.4 ms afterwards | Only intermediates that the root vouches for are used |
| **Crash.** A relayed read kept a serving state without a key, and dereferenced it if a key returned in time | `TestR8ReadIsRefusedIfTheKeyIsLostWhileItIsAnswered` | Refused |
| **Replica memory.** The access cache was keyed by an identity whose ID aliased the query's frame: 450 bytes counted, up to 320 KiB retained | `TestRevocationCacheRetainsNoFrame` | The ID is copied |
| **Client memory.** A value decrypted in place retained its frame, which one member can pad to 8 MiB | `TestValueDoesNotRetainPaddedReply` | The result of a padded frame is copied |
| **An export omitted the last saved block on every disk**, because its decision was not synced | The restore fixture had needed a third write | Synced within 100 ms, and an export continues to the lock |
| **The quota did not bound the index's memory.** A record with a name of 1 KiB takes 1,216 bytes and was charged 1,130; with 56 bytes, 29 for 162 | 200,000 entries in `keyindex` | Names now count four times, and the default is 16 GiB. That still allows 4.5 GiB of heap per company, as the threat model says |

Two ways to cause delay remain, found by reading and not measured:

- A member company can certify expensive intermediates under its own root, and hold the session slots with them.
- A relay penalizes a member that declines a ticket. So a client with invalid tickets can steer that relay's other reads to slower members.

An export that continues to the lock has two limits, also found by reading. A survivor that missed a view change can export blocks that
never committed, and at a higher sequence number than one with the real blocks; backup.md says which to prefer. And a lock on a block that the
replica never logged adds nothing to the export.

The review missed one defect, which was found later: a periodic read that the host's limiter refused ended its watch.

## Arguments that held

| Change | Tried |
|---|---|
| No sync of the decision (O5) | A later lock, a later view that commits below the lock, two restarts, a barrier, a snapshot, a checkpoint or truncation ahead of the commit record, a later decision that releases an earlier one |
| Proposal before the sync (O2) | Resends, a first proposal, a jump of the anchor, false alarms of C3. A saved block now has f correct durable copies, not f+1. One is enough, because `BlockRequest` also serves the committed log |
| Batch verification | Small-order keys, mixed algorithms, entries that failed to parse. The coefficients depend on every entry |
| Relay (R8) | Replayed and delayed tickets, a second use below the first answer, an invented epoch record, a replaced connection, retention of the reused frame and query |
| Host keys, announced bindings, chain caches | Proofs on another connection, expiry of leaf, issuer and root, a new root, differences between cached and uncached verdicts |
| Resumption tokens | Another host, chain, replica or member list; a token issued while the list changes. A token skips the expiry of the root, as an open session does |
| Caches of digests, access, signers, outcomes and changes | An entry from an old view, a rolled-back transaction, a restore, work counts or scan budgets that depend on a cache |
| Overlay and state store | Readers of a replaced hash table, rollbacks, a crash at each step of a commit, reused file numbers, pinned and staged files |
| Watches and `heptad sync` | Hints during a read, a failed file in a batch, a rename before its sync |

The tests of `replica`, `state`, `connection`, `client`, `transport` and `storage` passed under `-race` early in the review.

## Changed tests

Those not listed only follow a renamed function or a new format, or assert more.

| Test or check | Verdict |
|---|---|
| Simulator: `checkExecutionIsDurable`, `checkVoteIsDurable` | Weaker exactly as O5 and O2 are. `checkServingState` and two mutants cover what the syncs guaranteed |
| `TestFixtureAccessAndRemovedMember` | A third write hid the export's gap for a time, and is gone again |
| `TestViewChangeAfterSignerOfLastCommitIsRemoved`, `TestReturningReplicaNeedsRestartOnlyIfAtMostFaultCountVotersRemain` | As strict: each now enforces a precondition that had held by chance |
| `TestByzantineReplicasAreRejectedByRule/silent` | Its workload changed so that it passes: 28 hosts instead of 7, because only a host whose relay is silent now widens a read. No assertion or limit changed, and more hosts meet the fault |
| The runner's `incomplete_check` | Weaker only for refusals in a phase with `is_overload`, which only `overload.json` sets |
| `TestR8ForgedOrReplayedTicketIsRefused` | No longer sees the reader's identity, since an answer is a digest. The audit test still asserts it |
| `TestR8ReadNeedsSessionAndBindingOnOwnConnection` | A member now sends a missing binding instead of declining. `TestR8RelayedAnswerNeedsBindingWithActiveKey` covers the client's check |
| The runbook's `runLostDisk` | As strict: it waits until the status has the member's epoch, keeps its assertion and adds one |
| The independent `checkRevokedKeys` | Accepts a key that a concurrent rotation retired first, for which execution returns OK. It now also covers repeated attempts |
| `TestOutcomeRemovalIsBoundedPerBlock` | Another workload for packed records, with the same bound and exact counts |
| `TestRelayIsConnectedNearAndSelected`, `TestSelectorPrefersNearMembersAndProbesDistantOnes` | Shorter round trips, because the previous ones now count as wide-area, which has its own test |
| `TestFailedRelayIsAvoidedAndRelayingContinues` | Expects seven relays instead of five |
| `TestR8FaultyRelayCausesNoWrongAnswerAndNoError` | "Swaps requests" merged into "replays", since answers carry no request ID. It must now count as forged |
| `TestScanCreatedSinceReadsOnlyLaterCheckpoints` | Deleted with its function |
| `TestStoreKeepsPinnedSnapshotsAcrossRestoreAndSweeps` | Small value files replace the forced compaction |

## Not reviewed

The harness's generator and reports, the peer targets, the release scripts and the heap's system calls.
