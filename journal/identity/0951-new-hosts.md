# What a new host costs

`BenchmarkLoginBurst` starts hosts that each log in through gateways and read one secret. All figures are single runs of 2,500 hosts on a machine that others
were using, with load averages of 35 to 210. Memory does not depend on that; rates do.

## Memory (T17)

| Build | Live heap of a replica per host | Its descriptors per host | Live heap of the gateway per host |
|---|---|---|---|
| First gateways | 19.4 kB | 0 | 19.5 kB |
| Frame records and job flows on demand | 5.9 kB | 0 | 19.5 kB |

By the heap profile, the connection with its 128 frame records had taken about 12 kB, and the account with the flows of all seven classes 2 kB. The target of 4 KiB is missed; the largest remaining parts are about 0.6 kB each.
The table of frames grows with a host's rate, so by calculation a host with 7 reads a second has 6 kB more. A record is reused only after the frame's lifetime, and lower numbers are then refused, so a replay gets no second record.

## Round trips (D2)

A cold read was the read, and then the issuer's read of the wraps: twice the round trip to a quorum, or 156 ms for the farthest company with a site lost, against a deadline of 150.
The first `Get` in a namespace now starts both at once. The version is not known yet, so the call returns the 7 oldest stored versions and the current one. Fetching only the current one
would miss every value that was written before the last revocation. A test shows the overlap; the latency on sites was not measured.

Callers also chose an issuer at random, so half of them used the other site, where a new connection costs three round trips. They now prefer the first address.

Not done: `GetMany` and writes still fetch after their read, the login does not overlap with the session, and a new version of a known namespace is still fetched after the read.

## Bursts (T19): missed

| Build, cores | Hosts at a time | Failed within 2 minutes | Hosts per second |
|---|---|---|---|
| First router, 7 for all | 32 | 0 | 146 |
| The same | 2,500 | 0 | 31 |
| Router with probes, 3 for all | 32 | 0 | 86 |
| The same | 2,500 | 2,301 | 1.5 |
| The same, servers on 1 and hosts on 2 | 2,500 | 2,142 | 3.0 |
| The same, and the issuer repeats a read that its client refuses | 2,500 | 1,391 | 9.2 |
| Also 90 s for the three timeouts of a connection without a session, and for the issuer's wait for a request | 2,500 | 0 | 26 |

The two routers were not compared on equal cores. I guessed that the first router's handshake timeout of 1.25 s was the cause, but the collapse outlasted it.
In a repetition of the fifth row, the issuer held 2,300 connections after 45 s and had received only 467 logins, of which 178 failed; its log shows its own client refusing reads as overloaded.
My reading is that a login needs seven channel handshakes, the issuer check and the issuer's answer within the 10 s for which gateways and replicas keep a connection without a session. Each queue
serves other hosts first, so few finish, and the rest start again. A gateway should admit a bounded number of new hosts before any of that is paid. That was not built.

The last row supports that reading, but was not kept: it lets a stranger hold a channel nine times as long, and a link refuses all new channels once it has 4,096 of those.
