# Successors of the scripts of streams

Each script in the simulator's `streams_*_test.go` ends with that path. This table names what then tests its promise. A name without a package is the simulator's. The weaker bounds beside Byzantine gateways are known issue 174.

| File | Promise | Successor |
|---|---|---|
| `bulk_overload`, `large_writes` | A backlog of large writes is sent once | `TestF3BacklogOfLargeWritesReachesTheMembersOnce`. A host may upload one again, and 40 MiB take over 10 s |
| `byzantine_gateway`, `large_fleet_bypass` | A host bypasses Byzantine gateways | `TestF1HostBypassesEveryKindOfByzantineGatewayBesideTwoByzantineMembers`, within 4 s instead of 2 s |
| | It leaves those that are just in time, or always slow | `host`: `TestF1SampleExposesGatewayThatAnswersJustInTime`, `TestF1TimeoutHasAnUpperBound` |
| | They cannot fail a call, stop a revocation or spend a quota | `host`: `TestCallBypassesGatewayThatLacksTheMemberOrIsSilent`. `TestF1GatewaysThatServeReadsCannotStopARevocation`, `TestL3GatewaysThatHoldRequestsCannotExhaustTheRateQuota` |
| | Replays, false rejections and dropped bindings change nothing | `responder`: `TestQ1ReplaysAndForgeriesCostAndChangeNothing`. `host`: `TestF4FalseRejectionsLeaveChannelsInUseAndCauseFewHandshakes`, `TestBindingsThatAGatewayDroppedArriveThroughTheStandby` |
| | A channel to an impostor is replaced | None shows the replacement. `host`: `TestR8RefusalsOnUnboundChannelsFailNothing` |
| | Echoes, fragments, attachments and probes of channels | None: the mechanisms end |
| `byzantine_host` | A revoked reader keeps no floor | `responder`: `TestR5RevokedReaderCannotUseFloorOfEarlierRequest`, `TestR5LaterRoundNeedsLinkContentCountAndTimeOfItsFirst` |
| `delayed_hints`, `watch` | No gateway keeps changes from a watch | `TestR6WatchFollowsItsKeyBesideByzantineGatewaysAndTwoByzantineMembers`, for a watch of a value. If every notice is dropped, that took 8.5 s instead of under 2 s. `host`: `TestIdleHostLeavesGatewayThatWithholdsHintsOrIsSilent` |
| `false_answer` | q-1 stale statements, a false result and a changed answer decide nothing | `TestQ2OneStatementFewerThanQuorumDecidesNothing`, `TestQ2GatewayCannotAnswerWithAnEarlierDecision`. `host`: `TestQ2AlteredDecisionDoesNotCount` |
| | A read that awaits a liar asks a failed member again | `TestF4ReadThatAwaitsLiarRepairsRestartedMember` |
| `stolen_key` | Retired and expired keys count for nothing | The same five names, in `exchange_stolen_key_test.go` |
| `surge`, `fleet_surge`, `gateway_overload` | An overload keeps its goodput, adds little and ends with its cause | `TestFleetKeepsItsServiceLevel`, `TestF2HostAddsLittleToAnOverloadOfAllGateways`, `TestP4RefusedHandshakesDoNotDelayTheNextOne`. `host`: `TestF2OverloadCausesFewMessagesAndEndsWithItsCause` |
| `gateway_failover` | A killed, paused or slow gateway costs little | `TestF1KilledGatewayDelaysNoLaterRequest`, `TestF1EquallySlowGatewaysCauseFewFailovers`, `TestF1HostKeepsServiceWhileItsCompanyIsSilent`, `TestF1PausedPrimaryStallsHostsOfItsEmbeddedGatewayBriefly` |
| | Writes finish behind a saturated site link | `TestWritesFinishBehindSaturatedLinksOfAllGateways` |
| `large_fleet` | A slow member or a short overload causes no search | `TestF1SlowMemberCausesNoDialOrCopy`, `TestF1FewHostsDialWhileAllGatewaysAreBrieflyLate`, `TestP4HostSoonUsesARepairedStandby` |
| `shared_link` | A late block causes no further fetch | `TestO9ArrivingResponseEndsFurtherFetches`, `TestO9FetchAtMinimumRateReplacesNoPrimary` |
| `silent_connection` | Silent connections are replaced, and slow ones stay | `TestP4HostReplacesSilentConnectionsToItsOnlyGateways`, `TestF1SlowMembersCloseNoCurrentConnection` |
| `slow_host_link` | Large values cross a slow link in few copies | `exchange_slow_host_link_test.go`. The host replaces its standby about every 2 s meanwhile |
| `slow_reply` | A changing key is readable beside slow replies | Known issue 165 |
| `trickling_gateway` | A slow gateway delays a large put briefly | `TestF1GatewayDelaysLargePutByOneTimeoutAtMost`, within 9 s instead of 3 s |
