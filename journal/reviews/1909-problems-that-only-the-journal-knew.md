# Problems that only the journal knew at v0.4.0

A model reviewer listed them. Another model checked each against the journal, the tests' names and the README, and repeated only what is marked as measured.

| # | Problem | State |
|---|---|---|
| 1 | A missing newest index file | Fixed (1351): `TestReplicasWithEarlierCheckpointKeepTheirVotes` |
| 2 | Keys under a revoked CA | Fixed (1569): `TestRevokedAuthorityLeavesNoSigningKeyInTheEpoch` |
| 3 | One identity drops others' records | Fixed (1635): `TestSlowDiskDropsOnlyRecordsOfTheLargestStreams` |
| 4 | A flood deposes primaries | The isolated cause is fixed (1701): `TestO10EarlierTransferDelaysNoFetchOfCompactBlock`. The README lists the slow disks and links that still do |
| 5 | A denied grant has written | Fixed (1494): `TestRefusedGrantOnPrefixChangesNothing` |
| 6 | A rollback together with the issuers | A limit. It is no crash or restart, and equals one for everybody but a witness of the votes (803). Waiting for every peer would let one crash stop each start. A rollback within the last report could be caught if votes waited for the issuer, but a lost site would then exceed f |
| 7 | A restore undoes a revocation | Partly fixed (1550). Listed: `TestJournalThatMissedRevocationIsNotComplete` |
| 8 | Seed 2703 | **Never diagnosed**, and not replayed, because seeds have other schedules now. The weakened check is stricter than before (1751), so a recurrence fails a test. A distrusted key costs a rotation, and no answer |
| 9 | Many readers overwrite the read log | Fixed between companies (1636). A company's own budget is finite, and its loss has a `gap` and an alarm |
| 10 | Silent dialers | Partly fixed (1827). Listed: `TestManySilentSourcesDelayNoOther`. A flood above an issuer's accept rate is now in the threat model |
| 11 | `scale-1`, `scale-3` | The reviewer's list has both as passing at v0.4.0 on 11 idle cores. Not repeated |
| 12 | Agents exhaust a low quota | Partly fixed (1829). Listed: `TestPollsOfSeveralAgentsStayWithinQuota` |
| 13 | Skewed clocks | Listed: `TestByzantinePrimaryStallsWritesBrieflyBesideSkewedClocks` |
| 14 | 256 revoked CAs | Displacement is fixed under protocol version 2 (1575). Listed: `TestStolenOperatorKeyCannotUnlistRevokedAuthorityUnderProtocolVersion1` |
| 15 | No refusal while frames expire | Fixed (1721): `TestHopelessBacklogIsRefusedWhileEveryFrameExpires` |
| 16 | Unexplained results | The two delays on real processes are now named in the README, without a test. The bypass of 1.96 s met its limit. The six scripts failed under a change that was not kept, which was not examined |

## Promises that had been narrowed

| Promise | State |
|---|---|
| An undetected rollback; a restore's lost revocation; busy readers; a replaced primary | Items 6, 7, 9 and 4 |
| Bursts of logins | Target T17 is missed. The README now says so, without a test |
| A `cas` from the lost history | Refused by default, which `imported_versions_test.go` tests |
| Audit counts | Listed: `TestMergedCountIncludesReadsOfDifferentQuorums` |
| Leaving a group | The brief permits it (1791) |
| A watch's outage within 10 s | **Now listed:** `TestWatchReportsOutageWithinTenSeconds`. I measured up to 10.5 s. Two versions with one host were unreliable, because only a tenth of the hosts exceed 10 s. No fix was tried |
| A bypass within 2 s | **Now listed:** `TestHostOfALargeFleetBypassesByzantineGatewaysWithinTwoSeconds`, which measures 4.8 s. The delay is deliberate, and keeps a fleet from overloading its servers. No fix was tried |
| No view change for a large body | Impossible while small writes wait (1908, item 18) |
| A fixed number of callers is never refused | During an overload, a refusal is the promised behavior. `TestL2RefusalsOfLargeLoopEndAfterFlood` requires its end |
| Refusals beyond the capacity | The README now names the collapse, without a test, because it needs 10,000 hosts on separate machines |
