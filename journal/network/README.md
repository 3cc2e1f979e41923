# Journal: Network

Connections, TLS and links between sites. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0005-transport](0005-transport.md) | Sending on thousands of TLS connections without blocking |
| [0079-cost-per-message](0079-cost-per-message.md) | System calls per message, and the heap settings |
| [0081-reconnect-storms](0081-reconnect-storms.md) | Reconnect storms, resumption tokens and 100,000 sessions |
| [0088-wide-area-network](0088-wide-area-network.md) | Four sites |
| [0150-bounded-decoding](0150-bounded-decoding.md) | One bound on the decoded size of a message |
| [0151-tls-key-usage](0151-tls-key-usage.md) | Ending a connection at its key's usage limit |
| [0171-reconnecting-fleet](0171-reconnecting-fleet.md) | A fleet that reconnects into an overload |
| [0220-deadline-of-a-frame](0220-deadline-of-a-frame.md) | A backup dropped a frame at the deadline of its first write |
| [0225-descriptors-of-unbound-peers](0225-descriptors-of-unbound-peers.md) | Idle connections took the WAL's descriptors |
| [0420-eviction-of-active-connections](0420-eviction-of-active-connections.md) | At its connection limit the agent closed active connections |
| [0481-handshake-that-a-proxy-lost](0481-handshake-that-a-proxy-lost.md) | Service resumed 10 s after a repair |
| [0920-striped-links](0920-striped-links.md) | Striped links with parity |
| [0952-dials-and-logs](0952-dials-and-logs.md) | Dials and logs that outlast their surroundings |
| [1410-silent-gateway-connections](1410-silent-gateway-connections.md) | A host never closed a silent gateway connection |
| [1411-dead-connections-fill-the-search](1411-dead-connections-fill-the-search.md) | Dead connections filled a host's search for gateways |
| [1412-stall-behind-a-bulk-barrier](1412-stall-behind-a-bulk-barrier.md) | A link that lost stripes during a bulk transfer stayed open |
| [1413-barrier-without-stripes](1413-barrier-without-stripes.md) | A closed link with an unreached barrier kept its slot |
| [1414-attempts-of-a-reconnecting-gateway](1414-attempts-of-a-reconnecting-gateway.md) | A gateway gained a handshake with each new connection |
| [1416-copies-on-slow-links](1416-copies-on-slow-links.md) | Open: a very slow link carries too many copies of a large value |
| [1590-batches-of-short-packets](1590-batches-of-short-packets.md) | A batch of short packets took 12 times its size in a replica's memory |
| [1591-stale-probe](1591-stale-probe.md) | One slow probe kept a channel on a dead route |
| [1592-gateway-that-imitates-a-saturated-link](1592-gateway-that-imitates-a-saturated-link.md) | A gateway could excuse itself with slow probes |
| [1593-copies-on-slow-links](1593-copies-on-slow-links.md) | Timeouts of single channels repeated large values on a slow link |
| [1598-silent-base-connection](1598-silent-base-connection.md) | A striped link closed although its stripes delivered |
| [1723-full-queue-of-a-link](1723-full-queue-of-a-link.md) | A link dropped the fragments of many large messages |
| [1726-failovers-on-one-probe](1726-failovers-on-one-probe.md) | One lucky probe repeated a whole result on a slow link |
| [1727-gateway-that-slows-an-upload](1727-gateway-that-slows-an-upload.md) | A host stayed on a gateway that passed its upload slowly |
| [1728-probe-interval-of-a-large-fleet](1728-probe-interval-of-a-large-fleet.md) | A large fleet's channel waited 16 s for its next probe |
| [1729-paused-embedded-gateway](1729-paused-embedded-gateway.md) | Open: a paused primary stalls the hosts of its embedded gateway |
| [1740-gateway-that-delays-each-window](1740-gateway-that-delays-each-window.md) | A gateway delayed each window of an upload by less than the limit for a move |
| [1710-panic-after-a-lost-route](1710-panic-after-a-lost-route.md) | A host panicked 6 s after it lost its route (`fix6-21`) |
| [2120-two-penalized-gateways](2120-two-penalized-gateways.md) | A channel alternated between two gateways that pass only probes |
| [2283-fallback-ended-at-tcp](2283-fallback-ended-at-tcp.md) | The fallback between addresses ended at the TCP connection |
| [2310-event-loop](2310-event-loop.md) | An event loop for the request path |
| [2311-one-core-for-striped-links](2311-one-core-for-striped-links.md) | One core for striped links |
