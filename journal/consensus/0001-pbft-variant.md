# Which member of the PBFT family

## Problem

Seven replicas change all their voting keys every 15 minutes, and any company can force a change at any moment.
So reconfiguration is the common case, not a rare administrative act. The number that matters is the longest
stall, so a view change has to be fast and must not grow with the log. A client needs 2f+1 signatures per write.

## What was read

Only these were opened (repositories on github.com). The PBFT paper itself was not.

| System | Source | View change | Reconfiguration |
|---|---|---|---|
| PBFT | hyperledger-archives/fabric, `consensus/pbft/viewchange.go` at 098003ac | One entry per prepared sequence number above the low watermark, so it grows with the window. A replica that suspects stops voting | None in that file |
| BFT-SMaRt | bft-smart/library, `RequestsTimer.java` at 0a0c8cd7, `Synchronizer.java` at 0f9cce3b, `ServerViewController.java` at 0523d407 | A request is forwarded at the first timeout, and the leader is changed at the second. Small, because only one instance is open. STOP carries request bodies | An ordered request signed by one trusted third party |
| Tendermint | cometbft/cometbft, `spec/consensus/consensus.md` at 0690f904; the v0.38 state specification (excerpt) | No separate protocol: nil votes end a round. One height at a time, and a split vote waits out a timeout | The state holds the last, current and next validator sets |
| HotStuff | Yin et al., arXiv 1803.05069 (abstract); diem/diem, `specifications/consensus/README.md` at 048f3549 | Constant size: the highest certificates. A relayed certificate is enough to enter a round | Epochs. Children of a reconfiguration block are empty, and the next epoch starts from a locally built genesis block |

## Options

| Option | For | Against |
|---|---|---|
| PBFT with independent slots | Three message delays; pipelines freely | The view change carries the window; every slot after a key change has to be voided |
| One instance at a time (BFT-SMaRt, Tendermint) | Small view change | One block per 1.5 round trips, which costs a WAN write up to a further 1.5 |
| Chained HotStuff | Linear messages | At n = 7 that saves little: 12 messages per replica and block is affordable. It takes more than twice the message delays, and its votes reach backups only as relayed certificates, which retired keys can forge (K6) |
| **PBFT's phases over a hash chain** | Three delays, pipelined, direct votes; one certificate covers a prefix, so the view change has constant size | Quadratic messages; votes must have no gaps |

The last was chosen. No alternative was built, so this table is argument, not measurement.

## Where the built protocol departs from the first design, and why

1. **PRE-PREPARE is the primary's PREPARE.** Both sign the same fields. One signature less per block, and one kind of
   evidence for equivocation.

2. **The anchor moves to a block that was committed in the current view (O2).** The first rule wanted every PREPARE to
   descend from the tip, the last own PREPARE and the last executed block. After a snapshot a replica cannot check descent
   from the tip, and after preparing a losing branch it can never vote again in that view. It would then be a silent fault
   that shows only when two others die. Safety needs all prepare certificates of a view to lie on one chain. Take the
   earliest pair that conflicts. A correct replica voted for both, so between the two votes it moved its anchor to a block Y
   that already had a certificate in this view. One of its votes descends from Y and the other conflicts with Y. So Y and
   that other block conflict too, and Y's certificate is older. Repeating this reaches a pair with no move between the votes,
   which O2 excludes. A commit certificate forged from retired keys could claim a false view, but then the epoch has ended,
   and f+1 correct members vote only for its barrier.

3. **The state digest is not in EXECUTED, and a snapshot needs no certificate (O6, C2).** With the digest in EXECUTED, every
   checkpoint sits on the write path. And a checkpoint certificate can be impossible to collect: two Byzantine members
   withhold signatures, a third member lags, the keys are erased, and after a restart the others hold only the uncertified
   checkpoint. The certificate also proves little to a replica with an empty disk, since the epoch that it is checked against
   comes out of the same snapshot. f+1 direct statements include a correct member's, which is all that safety uses. For
   truncation, q direct statements of a durable checkpoint mean that f+1 correct members can serve it or a later one.

4. **Catch-up asks f+1 members about the fetched block itself (C1)**, instead of following hashes down from the heads in
   their statuses. Those heads can be thousands of blocks ahead. It costs one round trip per 2 MiB.

5. **Peer channels are bound with a key that never enters the log (K4).** Binding with the active key makes every rotation
   and revocation drop messages until the lapse report returns, exactly while the epoch hand-over needs them. A thief still
   needs two keys, and receivers still refuse retired ones.

6. **Suspicion expires (V1).** If it were permanent, three unrelated pauses of three replicas, hours apart, would depose a
   correct primary. A replica that has entered a view never withdraws, so at worst it votes no more until the next view
   change, and follows the log by COMMITs meanwhile.

7. **Forwarded requests have their own queues at the primary, and skip its admission check (V5).** Otherwise a request that a
   backup admitted just before a revocation would depose a correct primary. Each backup forwards only the 16 oldest
   requests per company, so "less than its share" becomes a fixed number of blocks.

8. **The WAL position is (key generation, record index) (C3).** A recovered replica starts a new WAL at index 1. With the index
   alone, the issuer would either take it for an old disk forever or accept the old disk again.

9. **Blocks that are not full are spaced 2 ms apart while one is uncommitted (O1).** A block costs each replica about eight
   signature checks, 24 messages and three syncs. The estimate for one block per write at 3,000 writes/s was a whole core.
