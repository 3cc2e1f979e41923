# Independent requests instead of seven streams

## Problem

At its target load v0.5.0 answers 2% of reads on time, with idle cores ([2400](../performance/2400-baseline-at-full-size.md)). A host sends 7 requests a second, so it has nothing
to batch and too few samples to judge anything. Yet it runs seven reliable streams, and has 41 mechanisms that send something besides a request's first copy.
[0940](0940-channels-through-gateways.md) chose streams because each attack on independent messages needs a rule. It was right about the rules, and wrong about the price of avoiding them.

The plan was fixed beforehand: the host verifies, the gateway assembles, the replica evaluates batches. `docs/internals/request-path.md` has the result.
This entry has the decisions that the plan left open, and the six places where the result departs from it. Those marked *argued* were not measured.

## Format

| Question | Options | Choice and reason |
|---|---|---|
| What does a tag cover in a request of many reads? | A member's whole answer; each read | **Each read.** Reads of one request reach their quorums in different rounds. With one tag per answer, the host would need every member's statements on all reads to check any. A member's whole cryptography for a lone get, with decoding, is 0.97 µs on a busy machine (`BenchmarkMemberTags`) |
| What does a member send per read? | Last change and result digest (41 bytes) and the epoch; a fingerprint of the tagged digest | **Index, 8 bytes of the digest, tag: 25 bytes.** The gateway needs only equality. The source adds what the digest covers, and the gateway recomputes it. 8 bytes suffice because the digest covers the request, so a collision must be found within a round trip, and would cause only an invalid tag |
| How does a member find the key? | One host ID in the content; a channel ID per member | **Channel ID.** It derives from the exporter value, so nobody can occupy another host's. A link carries one ID either way |
| Encoding | Fixed binary; protobuf | **Flat protobuf items** behind a kind and a length. They decode into reused structs without allocation, and later fields need no new version |
| Refusals, bindings, sessions, hints, calls | A message type each | **One tagged notice.** The gateway forwards it without understanding it, and needs no request state for it |
| Where is a request's floor kept? | Per channel; in a ticket that the gateway returns; per link and slot | **Per link and slot.** It is an array without pointers, written in order. A ticket cannot bound its own uses |
| Does a tag cover the member's signing key? | | **No.** It covers the epoch, which names the key, and the host checks its binding against that |

A notice's tag covers the request's number and not its digest. A correct host tags no two contents with one number, and a member answers only after it has checked that tag, so the two are equivalent.
The host can then accept a late notice, such as the seventh member's resumption token, after it has forgotten the request.

## Departures from the plan

1. **Avoided members instead of every member's tag** (*argued*). A member can send a matching statement with an invalid tag. The plan had the host ask for all tags for a minute.
   That is not enough: two such members and three lagging correct ones make a quorum at the gateway, while the other two correct ones are ahead and cannot go back. The gateway would have to go on
   aligning after a quorum, and send several results. Instead the host names the members whose tags failed, *for that gateway only*. If the gateway is correct, those are Byzantine.
   If it is not, it can delay anyway. The gateway falls back on them if the others give no quorum, so a wrong entry costs 150 ms and no outage.
2. **The gateway sizes the windows, from the delay that members report.** A window must cover the round trip, which only the gateway sees. The member enforces shares by serving companies in turn. See [2402](2402-the-assembling-gateway.md).
3. **A write's signature travels in its row** (*argued*). One EXECUTED statement per block and gateway would save about 450 of 8,000 bytes per write. In exchange a write is a read with a signature, and shares all of the gateway's code.
4. **Large items use the transport's bulk fragments, and no second connection** (*argued*). Small messages already overtake those, and a host does not know beforehand that a get has a large result.
5. **A write also goes to members without a channel.** For 30 s after a primary's restart most hosts have none to it, and the backups would have to forward every write.
6. **The hint route's generation is the request number.** It already increases.

## Considered

- A gateway that keeps a decided request, so that a host can reject a tag and get another without a round trip to the members. It saves one late read per host and Byzantine member, and costs a second state.
- A member that announces a large result before it sends it. Without that, the gateway asks up to three further members when a result takes 10 ms longer than the quorum. Open.

## Before the new path becomes the default

- Close the loss with few hosts ([2403](../performance/2403-independent-requests-at-full-size.md)), known issue 99, and the leads of [2532](2532-held-reads-filled-the-window.md).
- Run T4, T12, T13 and puts of 1 MiB on real processes, because the limit of [2501](../overload/2501-spare-capacity.md) was measured only in the simulator.
- Run every end-to-end package with the tag. CI covers this path only through its cores' tests, the mutants and the simulator.
- Port the tests that the tag skips, and the scripts that prove W7 and O8 through the old path. Decide how hosts and members of v0.5.0 take part in an upgrade.
- Then delete `clientcore`, `router`, `frontend`, `terminator` and `core/gateway`, with their rules in the documents.

Two faults that the end-to-end tests found with the tag are fixed. A host whose list was outdated, and which reached no quorum of it, sent nothing and so never learned the later list.
And `status` took a stale head for that of another block, so a repeated probe now names the last confirmed head as its minimum sequence.

`TestSlowReaderDelaysNobodyElseAndLosesNothing` lost its connection once under the race detector, after 15.7 s at a load average of 60. Alone it takes 3 to 7 s, as at v0.5.0. The likely cause is one of the server's timeouts of 10 s. I changed nothing.
