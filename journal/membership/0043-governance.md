# Changing the member list

Replies count only under exactly one member list (R3), so every client, issuer and replica has to follow a change without trusting
any single member. Only the chosen designs were built; the alternatives were rejected by argument unless a number is given.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a client learns of a change | A session states its version, and the replica sends the later steps after the next frame | Polling gives every idle host a timer. Asking after a mismatch fails when the replicas that a client knows are removed and answer no read |
| What an approval signs | The change and the digest of the current list; the client derives the next list | The next list itself: its removal sequence number is unknown until the last approval, and a promotion has no approvals |
| Old receipts | Each list holds the digests of all earlier lists, and a receipt file holds its own list | Whole earlier lists in the trust file repeat every root for each change, where a digest takes 32 bytes |
| Connections after an adoption | Close all; a write signs a new attempt (W4) | Keeping them needs a rule for each cached binding, epoch record and session, to save one handshake per replica on a rare event |
| Certificates under a replaced root | Every identity carries its root's fingerprint, which the replacement revokes | Verifying open sessions and logged signers again needs their chains, which are not kept |
| Grants of a removed company | One scan of the namespaces in the barrier | Ignoring them lazily would revive them when the company returns |
| Replacing a company | The candidate's first INSTALL-KEYS removes the other in the same barrier | Two decisions pass through another n, and need a second round of approvals |

## What went wrong

**A lagging replica could halt the cluster.** The first version let replicas learn lists only by executing blocks or installing a
snapshot. 1,138 random seeds with 7,266 list changes found nothing, because their changes are under a second apart. A script with
three removals 3 s apart and a short log did: the replica that missed them needed three matching checkpoints from its list of seven,
the removed members had stopped at three different blocks, and two current members were up. The cluster of four needed that replica
and stayed down (`TestReplicaThatMissedRemovalsAdoptsTheLatestList`). Replicas now follow R7 as clients do.

Sending a step as soon as its epoch starts looked sufficient and is not. After a replacement at n = 4, the barrier may be held only
by one remaining member, the removed one and a liar. Two lagging replicas that adopt the new list stop counting the removed member,
and can then never confirm that block. So a step is sent only after the new list has committed a block. A replica that restarts in
that window, on a trust file that a client has just updated, still has this risk, so production replicas should not share that file.

Adopting a longer list within an epoch first crashed on vote tables of the old length. The process test and the fixed seeds both failed.

**A thief could veto the replacement of a stolen root.** A proposal is public, and the thief stays an operator until the decision. It
could revoke the new root's fingerprint, after which the proposal's wrapping keys failed their check. A decision now clears those
revocations, and a separate record keeps a replaced root from returning. This was found by reading, as was the next one.

**The log and the clients must agree on a certificate.** The log verified wrapping keys at log time, and clients as of issuance. A
certificate dated before its root passes the first check and fails the second. For an approval, that would have kept every client from
following the change. The log now also applies the clients' check.

## Measurements

| Run | Result |
|---|---|
| Simulator, list changes forced on in every seed, seeds from 20,000 | 1,637 seeds, 10,546 changes, 2,648 snapshots, 587 recoveries, no failure |
| Processes: 7, 8, 7, 4, 7 voters and a root replacement, with a Byzantine replica; 5 runs at load average 44 on 32 cores | 1,542 to 1,743 operations each, no error or violation; the slowest took 74 to 136 ms |
| The same, once at load average 76 and once on 2 cores | The slowest took 532 ms in each |
| The same under the race detector, twice | No race; the slowest took 245 ms and 3.0 s |

The load is four closed-loop workers. A change under the full `rivenmoor` load, in which 1,000 hosts reconnect at once, was not measured.
