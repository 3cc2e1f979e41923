# Dials and logs that outlast their surroundings

**Names.** A connect timeout of 1 to 2 s also bounded the lookup, so a dead first name server, which costs 5 s, failed every dial. A longer timeout would notice a healed network later, and callers
cancel slow dials anyway. So a lookup now runs apart from the dial, once a second at most, and a dial uses the previous addresses after 100 ms. TLS makes an outdated address harmless.
The addresses of a name are dialed 250 ms apart; Go's dialer does that only between IPv4 and IPv6.

**Logs.** Only the replica had a queue before its log, and its shutdown waited for that queue without a bound. All servers and the agent now write through one queue, which replaces the replica's.
It queues formatted bytes and not records, so no attribute is read after its caller has returned.

**SIGHUP** is ignored by replicas, issuers and gateways. `Restart=always` would also keep them up, but only with our units and without a primary's hand-over.
