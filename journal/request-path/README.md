# Journal: Request path

Reads and writes, through relays and gateways. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0002-read-path](0002-read-path.md) | Reads from a quorum, without ordering or signatures |
| [0023-relayed-reads](0023-relayed-reads.md) | Why a read goes through a relay |
| [0076-cheaper-relayed-reads](0076-cheaper-relayed-reads.md) | Batching in the relay, and avoiding second rounds |
| [0077-read-latency](0077-read-latency.md) | The tail latency and capacity of reads |
| [0078-read-faults-and-overload](0078-read-faults-and-overload.md) | Reads under faults, under overload and across sites |
| [0158-naming-the-liar](0158-naming-the-liar.md) | Naming a lying member |
| [0170-frames-of-reads-and-writes](0170-frames-of-reads-and-writes.md) | Frames of reads and writes |
| [0173-poller-and-relay-batches](0173-poller-and-relay-batches.md) | One poller for client connections, and batches in the relay |
| [0183-filling-frames-of-writes](0183-filling-frames-of-writes.md) | Filling frames of writes |
| [0184-writes-of-every-size-and-interface](0184-writes-of-every-size-and-interface.md) | Writes of every size and interface |
| [0186-writes-through-a-relay](0186-writes-through-a-relay.md) | Writes to every replica, or through a relay |
| [0187-credits-and-rotating-relays](0187-credits-and-rotating-relays.md) | Credits from the replicas, and a rotating relay |
| [0189-four-sites-and-lone-requests](0189-four-sites-and-lone-requests.md) | Spacing frames on a wide-area network, and lone requests against v0.1.0 |
| [0290-future-floors](0290-future-floors.md) | Two liars that answer as of future blocks made reads time out |
| [0291-false-hints](0291-false-hints.md) | A watch remembered false hints for ever |
| [0292-retained-replies](0292-retained-replies.md) | One liar made a client retain 8 MiB per session |
| [0293-uncounted-completion](0293-uncounted-completion.md) | A canceled member check corrupted the client |
| [0294-settle-timeout-before-send](0294-settle-timeout-before-send.md) | With SettleTimeout, a canceled write was sent after the outage |
| [0295-unsent-write-of-revoked-signer](0295-unsent-write-of-revoked-signer.md) | Queued writes of a revoked workload matched no documented error |
| [0296-large-result-on-slow-link](0296-large-result-on-slow-link.md) | A large value could never be read over a slow link |
| [0297-large-write-on-slow-link](0297-large-write-on-slow-link.md) | A large put never got its receipt over a slow uplink |
| [0298-slow-replies](0298-slow-replies.md) | No get completed once replies took more than 1.1 s |
| [0299-repeated-tickets](0299-repeated-tickets.md) | A lying relay multiplied a company's request rate |
| [0300-stored-tickets](0300-stored-tickets.md) | Stored relay tickets emptied a company's bucket |
| [0301-skipped-reads](0301-skipped-reads.md) | One session's large reads starved the others on its host |
| [0302-expired-sessions-at-reconnect](0302-expired-sessions-at-reconnect.md) | A host with 16 expired watching sessions could not reconnect |
| [0308-prefetch-beside-silent-member](0308-prefetch-beside-silent-member.md) | Prefetch failed beside one silent replica |
| [0313-reads-during-a-split](0313-reads-during-a-split.md) | With replicas split 3 to 4, the last written keys cannot be read |
| [0314-refusals-in-an-outage](0314-refusals-in-an-outage.md) | An outage after an overload refused requests |
| [0439-read-as-of-a-state-before-an-overdue-write](0439-read-as-of-a-state-before-an-overdue-write.md) | A held read still missed an overdue write |
| [0472-transfer-hid-an-outage](0472-transfer-hid-an-outage.md) | A transfer hid an outage from a snapshot's timeout |
| [0480-transfer-beside-faulty-members](0480-transfer-beside-faulty-members.md) | A result that was arriving counted as an outage |
| [0553-slow-disks-blocked-lists-of-expiring-values](0553-slow-disks-blocked-lists-of-expiring-values.md) | Slow disks blocked the lists of expiring values |
| [0557-bulk-read-beside-a-silent-liar](0557-bulk-read-beside-a-silent-liar.md) | A bulk read stayed unanswered after a repair |
| [0561-outage-restarted-a-transfer](0561-outage-restarted-a-transfer.md) | An outage of over 5 s restarted a snapshot transfer |
| [0640-slow-member-beside-liars](0640-slow-member-beside-liars.md) | Reads never completed beside f liars and a slow member |
| [0644-relays-without-a-needed-ticket](0644-relays-without-a-needed-ticket.md) | Every relay was late beside a silent member |
| [0645-replies-slower-than-the-history](0645-replies-slower-than-the-history.md) | Open: a changing key beside replies that take over 2 s |
| [0713-write-beside-a-slow-needed-member](0713-write-beside-a-slow-needed-member.md) | A put never got its receipt while the quorum needed a member with a round trip over 3 s |
| [0940-channels-through-gateways](0940-channels-through-gateways.md) | Channels through gateways |
| [0941-first-runs-through-gateways](0941-first-runs-through-gateways.md) | First runs through gateways |
| [0950-gateway-process](0950-gateway-process.md) | The gateway as a process |
| [0955-failover-by-probes](0955-failover-by-probes.md) | Failover by probes |
| [1122-fewer-packets-per-request](1122-fewer-packets-per-request.md) | Fewer packets per request |
| [1000-one-request-path](1000-one-request-path.md) | One request path |
| [1415-expiry-of-sent-writes](1415-expiry-of-sent-writes.md) | A sent write outlasted its two minutes |
| [1494-definite-errors-after-saved-writes](1494-definite-errors-after-saved-writes.md) | A refused grant had saved a version of every key |
| [1438-deadline-of-a-fast-clock](1438-deadline-of-a-fast-clock.md) | A write took effect after its two minutes |
| [1806-no-replica-can-bound-a-fast-clock](1806-no-replica-can-bound-a-fast-clock.md) | Only the host can bound the write of a fast clock (open) |
| [1724-renewed-floors](1724-renewed-floors.md) | A changing key was unreadable beside slow replies |
| [1725-upload-to-few-members-first](1725-upload-to-few-members-first.md) | A put of 1 MiB needed 135 KiB/s |
| [1742-measuring-the-lead-of-a-host-clock](1742-measuring-the-lead-of-a-host-clock.md) | Open: two attempts to correct the deadline of a fast clock |
| [2401-independent-requests](2401-independent-requests.md) | Independent requests instead of seven streams |
| [2402-the-assembling-gateway](2402-the-assembling-gateway.md) | Rounds and admission at the gateway |
| [2420-one-timeout-and-one-budget](2420-one-timeout-and-one-budget.md) | A host with one timeout and one budget |
| [2340-a-get-is-a-lookup](2340-a-get-is-a-lookup.md) | Evaluation in batches, with prefetching and caches that outlast a revocation |
| [2312-shards-of-a-gateway](2312-shards-of-a-gateway.md) | The shards of a gateway |
| [2450-a-member-in-loops](2450-a-member-in-loops.md) | A member that answers rows in loops |
| [2451-silent-gateways-and-single-calls](2451-silent-gateways-and-single-calls.md) | A host with only single calls never left silent gateways |
| [2531-copies-starved-failed-operations](2531-copies-starved-failed-operations.md) | A distant host never repeated its failed operations under load |
| [2532-held-reads-filled-the-window](2532-held-reads-filled-the-window.md) | Reads that wait for a block delayed the requests of other companies |
| [2680-announcing-keys-with-answers](2680-announcing-keys-with-answers.md) | The rotation of all keys made every read late |
| [2681-the-source-of-results](2681-the-source-of-results.md) | Which member supplies a result |
| [2682-faults-of-the-consortium](2682-faults-of-the-consortium.md) | The consortium's faults in the simulator, and a slow link that unneeded rows filled |
| [2683-shares-of-a-gateway](2683-shares-of-a-gateway.md) | One party's share of a gateway's windows, slots and memory |
| [2600-the-change-of-the-default](2600-the-change-of-the-default.md) | What the tests and scripts of streams found on independent requests |
| [2601-an-upgrade-with-an-outage](2601-an-upgrade-with-an-outage.md) | The upgrade across the change of the client protocol |
| [2882-a-stale-refusal-failed-later-writes](2882-a-stale-refusal-failed-later-writes.md) | A stale refusal failed later writes (seed 6161100459), and reads that held up a repetition (seed 7000100654) |
| [2820-refusing-the-excess](2820-refusing-the-excess.md) | An overload refused nothing, and key checks hid the delay of writes |
| [2821-standbys-and-slow-links](2821-standbys-and-slow-links.md) | Standbys after an overload, a probe for hung gateways, and writes behind one slow link |
| [2860-the-scripts-on-independent-requests](2860-the-scripts-on-independent-requests.md) | Every script and mutant on the other path: five bugs, and tests that had passed by their schedule |
| [2861-successors-of-the-scripts-of-streams](2861-successors-of-the-scripts-of-streams.md) | What tests each promise once streams are deleted |
| [2993-ci-with-the-tag](2993-ci-with-the-tag.md) | Why two scripts fail with the tag, with measured repairs, and a flaky test of striped links |
| [2997-a-gateway-shares-results](2997-a-gateway-shares-results.md) | A cache of decided results and one fetch per changed value: members send a 32nd of a broadcast's bytes |
| [2413-one-host-s-writes-stalled-for-43-s](2413-one-host-s-writes-stalled-for-43-s.md) | An open stall of one host's writes after an overload and a restart of all replicas |
| [3060-a-quorum-of-busy-members](3060-a-quorum-of-busy-members.md) | Why streams had more throughput from 16 hosts, and what asking only q members gains and costs |
| [3061-a-slow-source-and-cold-requests](3061-a-slow-source-and-cold-requests.md) | A company's late seconds were not its source; a gateway's prefetch; a replica's flat profile at full size |
| [3000-deleting-streams](3000-deleting-streams.md) | What the deletion removed, the size of the request path, three failures under the race detector, and the upgrade by hand |
| [2414-ending-an-overload-with-its-cause](2414-ending-an-overload-with-its-cause.md) | Failed reads are refused, and puts get a third of the members' time |
| [2415-a-delay-that-is-no-queue](2415-a-delay-that-is-no-queue.md) | Why windows collapsed at full size, and a tolerance across sites |
| [2416-a-member-that-lags](2416-a-member-that-lags.md) | A returning member's old answers overloaded the others, and kept it from catching up |
| [2418-a-binding-that-was-never-replaced](2418-a-binding-that-was-never-replaced.md) | A host could not read through a member whose binding had failed once |
| [2419-subscriptions-of-a-lost-site](2419-subscriptions-of-a-lost-site.md) | Vanished hosts kept a company's quota of subscriptions full for ten minutes |
