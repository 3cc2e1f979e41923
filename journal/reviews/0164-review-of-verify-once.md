# A review of authentication by channel and of the reconnecting fleet

The changes of [162](../consensus/0162-verify-once.md) and [171](../network/0171-reconnecting-fleet.md) were tested by a model that had not written them. Only a failing test counted as a finding.

## Findings

| # | Finding | Test | Fix |
|---|---|---|---|
| 1 | A session's signature on its host key named no certificate. If the workload's key was certified again, as an external CA may do, a stolen host key opened sessions under the later certificate. That gave reads before W6, and with W6 and a lying primary also writes | `TestW6HostKeyEndsWithTheCertificateThatEndorsedIt` | The signature covers the chain's digest |
| 2 | A relay that answered bulk frames just within their timeout kept its hosts, and made them refuse reads on an idle cluster | `TestL2SlowRelayCausesNoRefusalOfBulkReads` | A host leaves a slow relay unless more than f members were slow within 2.5 s |
| 3 | A refusing host sends no probe, so one relay could prolong an overload after its cause had ended | `TestL2RelayCannotProlongOverload` | The same |
| 4 | Once the timeout exceeded 1 s, any member's unsolicited `is_busy` turned a stall into an overload | `TestL2UnsolicitedBusyAnswersDoNotTurnStallIntoOverload` | `is_busy` counts only if more than f members stated it on a slow answer within 5 s |
| 5 | On a slow network, late relays caused refusals in two ways: by `is_busy`, and because the probe of one read that follows a late relay counted as a full frame | `TestL2BusyRelayDoesNotTurnSlowNetworkIntoOverload` | The same, and a probe is never full |
| 6 | `RevokeMemberKey` and `SuspendMember` begin with a read, which an overloaded host refused | `TestL2MembershipReadIsNeverRefused` | Membership reads are exempt |

Refused reads of 600, offered at 100 per second to scripted replicas of which two lie:

| Case | No liar, before | Before | After |
|---|---|---|---|
| 2: the relay delays bulk frames by 70, 150, 300 ms | 0 | 81, 329, 441 | 0 |
| 4: round trip 300 ms, and a stall of 3 s | 0 | 292 | 0 |
| 5: correct members take 300 ms, liars 1,010 ms | 0 | 544 | 429 without the change to probes, 0 with it |

Cost of fixes 2 to 6 under the load of `TestOverloadEndsWithSurge`, as reads on time, mean of ten seeds. T12 was not measured on real processes.

| | First 3 s | Next 2 s | First second afterwards |
|---|---|---|---|
| Before | 22,074 | 17,020 | 4,823 |
| Without the change to probes | 22,096 | 16,284 | 5,013 |
| After | 22,136 | 16,912 | 4,854 |

The seeds spread widely: 13,700 to 29,700 in the first column afterwards, and 18,600 to 26,200 before. The test's own seed lost 25 to 30%, which at first looked like a regression.

## What held

- A lying primary gets no invalid signature committed by way of a frame with a forged delegation, a membership command, a signer key that differs from the chain,
  a signer known only to the log, or a closed, revoked or expired session. A rejected block stays rejected after a restart and a forged `LogResponse`.
- A block that four of seven replicas authenticated by channel forks and halts nobody, with a power loss at each of 24 times and a replica that must catch up.
- A copy with an invalid signature does not block the valid request, since the digest covers the signature. 600 invalid requests across four rotations raise no suspicion.
- From reading the code: a client's own write under an invalid signature breaks none of P1 to P6. After ordering, only the check of a receipt file verifies a request's signature.
  Audit verification, backups, snapshots and replay do not. So that write's receipt file fails, and an audit entry does not imply that a valid signature exists.
- Resumed sessions give pipelined reads the right identity, also under `-race`. A token with another connection's proof is refused.
- Shortened frames keep each result with its read beside liars and expired sessions. A blocked connection gets pongs, and then all its replies.

## Gaps in the tests

- `make mutation-test` had no mutant of W6. It now has twelve, and the simulator kills each.
- `TestStalledHandshakeDoesNotHoldLimiter` could not fail, because a burst has 16 slots. It now counts the held slots, in a burst and after one.
  `TestBurstOfHandshakesEndsAndRefills` is new. Each fails without the line that it tests.
- Two of this review's own cases first passed for the wrong reason, which only the mutants showed: the frame mixed two companies, and the signer was not in the log.

## Left, without a test

- `isRepeatedFrame` compares only the number. A frame with other reads is refused without spending a use, so such refusals are scheduled with the admitted reads without limit.
  A client also selects the class of writes with `is_key_check`, which nothing verifies. Companies share each class fairly, but new reads have a lower weight than either.
- f liars and one correct member that is slow and busy still count as an overload.
