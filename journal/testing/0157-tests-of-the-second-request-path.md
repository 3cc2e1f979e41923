# Tests of the replica's side of the second request path

## Problem

The rewrite deleted the tests of the code that it replaced, and left `frontend`, `relay` and `channel` with none. The aim was to restore
every property that still applies, and to test the new mechanisms without sockets or clocks. The front end's tests run on the real state
machine, because a scripted node would only repeat what the test assumes about revocation.

## Faults that the tests found

**Liars could leave a changing key's read open.** `ReadRound` aligned the members at the q-th lowest floor. A property test with f liars
failed within its first cases, in two ways. One liar stated a sequence number that nobody had; correct members refused it, were marked as
failed, and were never asked again. Two liars stated low ones; the target moved with every answer, and used up the frame's four uses.

| Attempt | Result of the property test |
|---|---|
| Do not fail a member that has answered before | Fails in the second case: the uses run out |
| The same with 40 uses | Fails in the ninth case: a liar raises its floor in a later answer, and the rank never comes down |
| The highest floor not yet tried, moved only when the round is blocked; 6 uses | Fails after 27,302 cases: a request for results displaced a statement at the target |
| Also ask no pending member for results | 600,000 cases pass, for 4, 6 and 7 members |

All correct members can reach the highest floor among them, and each member's floor is tried once. So a round needs at most f+2 targets,
and f+4 uses with the first answer and the results. The limit of 6 covers f=2; a larger cluster with more than two liars may need a new
frame. It also lets a relay have a frame evaluated, charged and audited 6 times instead of 4. The first model let the round be late at any
time; no bound on the uses can survive that, so it is now late only while no correct member can answer at once.

**A revoked workload still had effects.** It could send a frame that it had begun before the revocation again, and got ciphertext as of
that frame's floor. Now a read as of an earlier state is refused if its reader is revoked in the latest one. It is a refusal because an
answer must depend on its own state alone. Separately, a query with a point did not report that its reader was revoked, so it was audited
and charged to the company.

Not fixed: a write is charged to the identity of its connection's first session. A revoked workload with an open connection can so spend
its company's rate by submitting requests that an admitted identity has signed for it.

## Tests that changed or were deleted

| Old test | Now | Reason |
|---|---|---|
| Session proofs, resumption, `FuzzVerifySession`, the comparison with `crypto/hmac` | `channel` | Moved. MACs cover a digest, so the comparison varies keys and kinds instead of lengths |
| `TestBatchedRequestsAreSentWithoutAnotherFlush` | `TestFlushLaterSendsWithoutAnotherFlush` | `FlushBatched` is gone |
| `FuzzReusingDecoders` | The same, for `ReadDecoder` | The reusing decoders of whole messages are gone |
| R2 to R5, `FuzzReadReply`, `TestReadIsCurrentAndTerminates` | `quorum`, for `ReadTally` and `ReadRound` | A failed member is retried by the next frame, not within the round |
| `TestR5LateRepliesLowerSequence` | `TestR5RefusalOfUnreachableSequenceExcludesNoMember` | The target is no longer the q-th lowest |
| `TestR5ReadOfAllMembersSendsLaggingMemberNoSecondRequest` | Deleted | The round has no threshold of lag |
| `TestR5SequenceNeedsQuorumInOneEpoch` | `TestR5AnswerIsNotAsOfStateBeforeItsEpoch` | A member now raises its own answer to the barrier |
| `TestW4AttemptsDoNotMixAndEitherSavesWrite` | `TestW4ExecutionsDoNotMixAndEitherSavesWrite` | A `Write` collects one attempt |
| `TestW5UnrecordedOutcomeYieldsToNextAttempt`, `TestRelayThatAnswersJustBeforeTimeoutIsAvoided` | `clientcore` | The host makes these decisions. Two relays of 18 ms give a mean read of 3.4 ms over 2,000 reads |
| Both limiters, the hedge budget, rotation of members and relays, preference for near members, probes beside the quorum, the wide-area mode | Deleted | The mechanisms are gone. `clientcore` tests the window, the retry budget and the choice of relay |
| Tickets, relayed reads, `FuzzRelayMessage`, held reads, the result cache, expiry of waiting writes | `frontend` and `relay` | Moved. A ticket has 6 uses instead of 2; a repeated ticket is ignored, not refused; a relay's answer under an old key is left to the client's check of the binding |
| `TestReplayWindowAcceptsReorderedIDsOnce` | `TestR5FrameNumberCannotBeReused` | Records of frames replace the window |
| `TestR8RelayBlamesWrongSpareButNoMemberThatIsAhead` | Deleted | The relay blames only members that it asked first |
| `TestUnreadHeldAnswersDelayNobodyElse` | A case of `TestRefusedFrameReleasesItsQuota` | No goroutine waits for a slow client; its frames are refused |
| `TestExpensiveWriteDelaysOnlyItsConnection` | The scheduler's tests | Writes are no longer verified in shared batches |
| `TestConnectionLimitsLeaveSpaceForOtherCompanies` | Expects 3 connections, not 5 | One identity no longer gets the whole unreserved half |

## Do the tests fail without the code?

Of 50 single edits to `frontend`, `relay`, `quorum` and the point query, 44 failed a test at once. Five more did after tests were added:
the reset of the cached admission, an identity's eighth of the reserved connections, the operators' own quotas, the barrier as a lower
bound, and the class of relayed bulk frames. The last one lets a relay rank disconnected members, which it then skips without a message.
