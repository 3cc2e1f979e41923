# A channel alternated between two gateways that pass only probes

**Found by** a model, in the simulator's seed 3000017370.

**Symptom.** A host's reads and writes stalled for 12 s while the quorum needed one member, although five correct gateways reached it.

**Cause.** That member had restarted several times, and its channel had a penalty at all ten gateways. The eightfold timeout for a move to a penalized gateway thus favored none.
The channel moved to the first whose probe had overtaken the echo, and two Byzantine gateways won that race in turn, every 1 to 2 s.
The stall ended only because the replica forgets a channel after 10 s without a route. It then refuses the probes, and the host starts a handshake.

**Fix.** A channel that would return to a gateway where it has missed an echo, with no echo since, moves to another one that has answered a probe, if there is one. The time of the move is unchanged.
A longer timeout for such a return was rejected without a trial, because it would slow a host that has only two gateways.

**Test.** `TestChannelWithOnlyPenalizedGatewaysLeavesTwoThatPassOnlyProbes`. Its read takes 2.3 s, and 12.1 s without the fix. The seed passes.

**Cost.** A channel whose correct gateway has failed briefly can try each other one that answers probes before it returns there.

**Limits.** While all gateways have a penalty, each Byzantine one still costs 1 to 2 s. Any echo clears the record of missed ones, and gateways that pass an occasional echo to exploit that were not tested.

**On real processes** (a model tester, `final-1`, with three clusters on six cores). Two replicas were down, each of the host's gateways had stalled once, and two gateways lied. If they passed only probes, the slowest put and get took 6.95 s in 22 rounds, against 14.9 s in 11 rounds without this fix.
If they also passed the first 30 ms of records, it took 10.9 s once in 29 rounds. That is open, and no fix was tried.
