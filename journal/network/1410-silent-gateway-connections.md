# A host never closed a silent gateway connection

**Found by** a model tester (gateway-2). After a lossy period a host was connected to all seven gateways. A firewall then lost their state, and `kv watch` needed about 260 s for the next change.

**Cause.** Timeouts ended only channels. Their next handshakes entered the same dead sockets, and refreshed `useTime`.

**Fix.** `router/silence.go`: a connection that delivers no byte for 2 s while an echo, probe or handshake is awaited gets a ping, and is closed 4 s later.
The gateway itself answers, so slow replicas cause no dial. The ping is a `ClosePacket` for address 0, which v0.4.0 ignores, and the answer a `ReachablePacket`.
The timeout counts from the ping, so a host that resumes from a pause first asks. Unauthenticated bytes extend no timeout of a channel.

**Rejected by reading.** Transport keepalives disconnect v0.4.0. `TCP_USER_TIMEOUT` exists only on Linux, and misses whatever a proxy acknowledges.

**Failed attempt.** With a ping after 1 s, the reproduction recovered in 4.9 to 5.4 s, but pings fell between the fragments of a transfer at 500 kbit/s. They closed nothing, yet
`TestSlowHostLinkCausesNoFailoverLoop` received 4.68 MB against its limit of 4.19 MB. 2 s is one fragment at the slowest supported rate, and gives the same 4.18 MB as before the change.
That margin is thin because of [1416](1416-copies-on-slow-links.md).

**Tests.** `TestHostReplacesSilentConnections` (fails without the fix), `TestSlowReplicasCloseNoConnection`, `TestPingIsAnsweredAndChargedToStranger`.

**Cost.** One ping per 2 s and connection during a stall. A gateway that is paused for 6 s is dialed again. So is one of v0.4.0 through which no replica answers for 6 s.
