# End-to-end tests: failures, and evidence that they can fail

## Problem

`internal/endtoend` runs seven replicas and seven issuers as processes. A fault test on seven replicas passes too easily: five
healthy ones answer whatever the sixth does. The suite also passed on its first run, which shows nothing until each test has been
seen to fail.

## Design

| Choice | Rejected option | Reason |
|---|---|---|
| Kill two others, so that every quorum needs the replica under test | Watch its status, or look for it in receipts | A status is the replica's own word, and a receipt holds only the first five signers |
| Heartbeat blocks as the probe for votes: with four healthy replicas the executed sequence number must stand still | Count votes on the wire | Needs no hook in the product |
| The test binary is `heptad` (`testscript.Main`) | `go build` in `TestMain` | `-race` then covers the servers, and a server change invalidates the cached test result |
| Wait for a reported condition, with a 30 s timeout | Fixed sleeps | Two slow cores. Only the waits for certificate expiry, and for the absence of an answer or a block, have a fixed length |
| The plaintext search must find the key's name in each replica's files | Search only for the value | Otherwise a search of the wrong directory would pass |

## Mutants

Each was applied with `go test -overlay` and run once. None is kept in the repository.

| Mutation | Test | How it failed |
|---|---|---|
| Quorum of q-1 | Three paused | Four replicas kept executing blocks |
| The primary is never suspected | Any two killed | A write timed out |
| The WAL is not replayed, and its position is not checked | All killed | A replica exited after the restart; this shows less than a wrong read would |
| A recovering replica votes | Rolled back | A read was answered while the replica had to be silent |
| A recovering replica answers | Rolled back | The same |
| Recovery never starts | Wiped | The replica never reported recovery |
| The issuer's WAL position is ignored | Rolled back | **Survived**; see below |
| A revocation leaves the key in force | Revoked key | The key signed at sequence 22, after its revocation at 20 |
| Channel credentials are never renewed | Rotation under load | Replicas stopped serving, and the next rotation never came |
| Grants are ignored | No grant | A write did not return "denied" |
| Values are stored unencrypted | No plaintext | The value was found in WAL, table and blob files |

The survivor was a weakness of the test. C3 has two defences, and the second hid the loss of the first: a peer can show the
replica a vote that its disk lacks. The test now pauses the peers while the replica starts, so that only the issuer can
tell it, and the mutant fails. The first version of that test also never needed a snapshot, because the log still reached back to
genesis. It now runs with a truncated log too, and asserts whether a snapshot was installed.

## Failures of the system

### Open: too little progress under CPU starvation

To shorten the suite, its tests were tried two at a time (`t.Parallel`) on 2 cores, on a machine with a load average of 105. That
run took 5.5 minutes, longer than a serial one, so the change was not kept. In it, `TestFaultsDuringRotationAndLogTruncation` failed:
with one member wiped and one paused, a worker completed 20 of 31 iterations within 30 s. No operation returned an error or a wrong
answer. The five running replicas all served, and took 100 to 200 ms to answer a status request. The cluster had reached epoch 68
and view 15 in only 649 blocks.

The cause is not established. The likely one is that a rotation every 4 s on each of seven members, each with an epoch hand-over,
leaves little time for writes when one step takes over 100 ms. The test's limits are unchanged, and it was not run again afterwards.

### Earlier runs

On a shared 32-core machine whose load average was 25 to 100:

| Run | Tests | Result |
|---|---|---|
| All tests at once, each in its own process | The first 13; later all 16 | Passed |
| `taskset` to 2 cores | The first 13 | Passed |
| `-race`, 8 cores | The first 13 | Passed; no race in a server's log |
| 2 cores, shuffled, four runs, of which two shared one pair of cores | 16 | Passed; about 4 minutes each |

`SIGKILL` keeps the page cache, so these tests do not show that a sync happens before a vote. No replica in them lies.

## A read was answered with three replicas paused

`TestAgent/NoQuorum` once got the correct value right after it had paused three of seven replicas, on a busy machine. `Process.Pause` returned
as soon as it had sent SIGSTOP, but a process runs until one of its threads takes the signal. That is the likely cause; the failure was not
reproduced. `Pause` now waits until every thread has stopped, and the test is unchanged.

## Two races in tests

- With every package's tests running at once, the `slow` primary was deposed by the timeout of V4 instead of by V5, which its test asserts: its
  150 ms holds leave only 50 ms for a commit. `make test` now runs the harness's tests on their own. The assertion is unchanged.
- `TestW5UnansweredWriteHasUnknownOutcome` once canceled its context on a late copy of the previous write. It now reacts only to the second write.

## Failures on a two-core machine

- Three tests lost a port between its probe and its use. That kernel assigned 16384 to 32767 to outgoing connections, where the search assumed
  32768 and above. The search now reads the range.
- `TestRunbook` expected the first healthy status after a lost disk to show the new key generation. A status takes keys from the epoch that
  f+1 members report, and the recovered member was first. The test now requires that member's own epoch to be new, and reads the generation
  once that epoch is confirmed.
- The test with a silent member counted no widened read. The first guess was that none of its 7 hosts had that member as its relay, so it got
  28. That does happen in one run of eight, but the test failed again: a read that bypassed its relay and asked everyone was not counted as widened.
