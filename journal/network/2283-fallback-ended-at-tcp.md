# The fallback between addresses ended at the TCP connection

**Problem.** A load balancer without a backend accepts TCP, so a name's first address hid its second (`report-21`). No dial sent a server name either (`report-34`).

| Option | Drawback |
|---|---|
| Try the next address after a failed handshake | A silent address takes the whole timeout |
| Give each handshake a share of the timeout | A slow or queued handshake at the only working address is abandoned, as for `localhost` beside a closed `::1` |
| Remember the failed address | A short command has no memory |
| Race whole handshakes (chosen) | Callbacks must be safe for concurrent use, and an overloaded server's second address gets a second handshake after 1 s |

`DialProtocol` does this for peers, gateways, issuers and identity providers, and sets the server name. The rotator uses it too, with MySQL's greeting or a Redis `PING` as the handshake.
PostgreSQL's driver must try the addresses itself, to find a writable one, so it gets a default `connect_timeout` of 10 s instead.

**Related fixes.** A provider's `ca_file` is compared at each request, and a change replaces the whole transport, since verifying in a callback loses the host name for IP addresses (`report-23`).
For an OIDC client's secret, a setting was rejected in favor of one retry in the other style; the library's own detection would repeat every poll of the device flow (`report-25`).
