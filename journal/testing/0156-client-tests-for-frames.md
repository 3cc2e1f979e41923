# Testing the client's frames

## Problem

Frames replaced the client's messages, so its scripted replicas no longer compiled. The old tests also could not check a heuristic: they ran on sockets
and the wall clock, and the test of "one message per read" looped until a read happened to be fast enough.

## Options

| Option | Verdict |
|---|---|
| Port the scripted replicas in package `client` only | Every assertion on a count of messages or on a latency would depend on the machine's load |
| Only the simulator | It checks promises over seeds. A failure there does not name the heuristic |
| Scripted replicas without I/O (`clientcore/replicatest`), behind TLS in `client` and on a simulated clock in `clientcore` | Chosen. `clientcore` takes 4 s, and compares latencies for equality |

The scripted replicas now relay by default, and a member's script applies to its relayed answers too. Before, they ignored tickets, so most tests never relayed.

## Tests that changed

No test was deleted. The limiters and the hedge budget had none of their own in `client`.

| Test | Change | Reason |
|---|---|---|
| A read takes one message | In `clientcore`: each of 21 reads, with no loop | It retried until it passed |
| Faulty relays, relayed bindings, only the relay delivers, `FuzzRelayedAnswers` | In `clientcore`, with two more faults | They slept, and looped until a relay was chosen |
| Direct reads carry no tickets | Also requires that default reads do | It passed if nothing was ever relayed |
| Writes beyond capacity | Starts writes at a fixed rate, not from 600 callers | A fixed number of callers is now slowed and never refused |
| A grantee cannot starve writers | Counts writes, not blocks | A block may hold a frame, so the bound had become weaker |
| A binding must use the active key | Reads directly | A relayed answer may overtake a new binding and count under the earlier one, which is still valid. Seen once |
| A rate-limited watch | The refusal is a statement, not the whole reply | Replicas now refuse per read |
| Eclipse | The write may also be unsent. At least one must be sent and get no receipt | Nothing is sent without a quorum of connections, or beyond the window |
| Handshake with another protocol | Expects `ErrWrongProtocol`, not the text of `crypto/tls` | See below |

The eclipse had lost its force: with two or four connections, the host sent the twins nothing. The proxy now passes every second ClientHello to the true member and
drops the rest, so the host has a quorum of connections. As a relay, a twin also invents the other members' answers. A foreign binding now follows every
answer under a retired key: at one in four, the few frames of a host without a quorum made the test take up to 35 s. `read_flood` names the highest sequence number
for which a frame is held, because one further ahead is now refused at once; in one run of 320,000 frames, 63,384 were held until their timeout.

## Faults that the tests found

| Fault | Fix |
|---|---|
| A light session was refused beside a flood. Refusing the flood kept frames from filling, which was taken for an overloaded cluster | A frame counts as full after such a refusal |
| Once every member owed a reply to a frame, reads waited for ever, without a timer | Without a frame in flight, the host reads directly |
| Errors lost the replicas' reason for refusing a session: a clock ahead, or the sequence number of a restore | It replaces "session lapsed" |
| `ListAuditReads` and every call to an issuer matched the cause of their context, such as another call's `ErrNotFound`. A login matched the error of `GetJWT` | Both are only quoted |
| Between `heptad-client/1` and `/2`, both clients printed "tls: no application protocol" | The client translates the alert. The server negotiates no protocol instead of sending it, so the earlier client's own check names the version |
| A network that becomes slow counts as an overload: at 30 requests a second per host and 200 ms more round trip, 104 of 412 requests were refused (`TestProxyFaultsAreRejectedByRule/drop_and_delay`) | Not fixed here: latency alone does not separate the two |

A wrong guess: two forging replicas stalled a read for a minute in 2 of 8 runs. The scripted replica was at fault. It answered a sequence number in the future with a
refusal per read, which replaced its earlier statement. A real one refuses the frame.

## Mutants

We removed 34 decisions of `clientcore` and `fairqueue`, one at a time, such as the window, the budget, each condition of a refusal, the MAC check and the isolation of a
refused signer. 29 failed a test at once. Five survived and now fail one: probes, the single read during an outage, direct reads after failed relays, skipped reads, and
ignoring results that no MAC covers.
