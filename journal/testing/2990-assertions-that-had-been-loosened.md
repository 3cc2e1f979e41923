# Assertions that had been loosened

## Problem

A model reviewer compared every changed test with its text at 670138c4. Several fault tests had been changed to pass, and some weaker bounds stood only in the journal.

## Decision

Each assertion is back. One that fails is an expected failure with a known issue, beside a limit that stops the bug from growing. No product code changed: each cause is a timer or a rule of the host, whose change alters every schedule.

| Test | What the restored assertion shows | Outcome |
|---|---|---|
| `TestTombstonesAreBoundedByQuotaUnderProtocolVersion1` | It had been removed with the refusal of clients' purges. Forwards and blocks are not checked, so the bug remains | Known issue 86 again |
| `TestPairThatPrecedesRevocationOfInterimKeysIsNotInstalled` | Without the filter it passes on streams. With the tag the leaked pair is installed, and replaced within 3 s | Both cases run. Known issue 170 |
| `TestF2OverloadCausesFewMessagesAndEndsWithItsCause` | Of the 8 gets in the 1.2 s after the overload, 7 succeed within 41 ms on one site, and 3 across sites | Known issue 171. At most half may be refused |
| The same | It had also required every get of the overload to succeed. F6 refuses 257 and 239 of 630 by design | Not restored. Under 45% may be refused |
| `TestPausesOfHostAndReplicasCauseFewFailovers` | With the tag, 6 dials against a limit of 5 | Known issue 172. More than 7 fail |
| `TestF1FewHostsDialWhileAllGatewaysAreBrieflyLate` | The timer fits its 250 ms each way. With 400 ms, 20 hosts dial 38 times | A second test. Known issue 172 |
| `TestThreeMembersDownAndBack` | No request moves, with the tag too | Passes |
| The successors of [2861](../request-path/2861-successors-of-the-scripts-of-streams.md) | A write takes 2.9 s beside gateways that drop writes, a put of 1 MiB 8.6 s, and a watch 9.0 s | Known issue 174 |
| `TestReleasedClusterUpgradesUnderLoad` | Both clients now write a block after each of the last five upgrades, and compare an export's content. The current client runs `operations.sh` after the switch | Passes. No load accompanies those upgrades, because version 1 refuses its puts |
