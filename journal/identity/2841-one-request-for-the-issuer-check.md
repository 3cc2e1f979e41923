# One request for a login's issuer check

## Problem

A login asked each member about its issuer (R10) in a request of its own. In the steady phase of [2406](../performance/2406-faults-at-full-size.md), the first secret took 373 ms at the median, 755 ms at the 90th percentile and 1.6 s at the 99th.

The code showed a second cost. A call goes to the company's next issuer after 250 ms without a message from the first, and that time included the check. A new client at site D needs up to 156 ms for its channels and the check, and the issuer's first notice follows 125 ms after the call.
So a slow cluster made a login dial another site, check that issuer with seven more requests, and log in twice.

## Work per login, with Q for a round trip to a quorum

| | Least | Before | After |
|---|---|---|---|
| Round trips until the first secret: the check, the issuer's read of the admission, and the get beside its data keys | 3Q; 4Q for a new client | The same | The same: 171 to 234 ms at site D; 228 to 312 |
| Requests for the check, on a host with channels | 1 | 7, on 7 goroutines | 1, also beside two members that are silent or refuse |
| The same for a new client | 1 | 7 | 7 |
| Rows of the check at each member | 1 | 1 | 1 |
| Logins if the check takes between 250 ms and 2 s | 1 | 2 | 1 |

The requests are counted in `TestR10IssuerCheckOfAHostWithChannelsIsOneRequest`, and the rest follows from the code. No latency was measured between sites.

## Options that I rejected

- **One request for a new client too.** It would leave with the fifth channel, and ask only those five, so one member that refuses costs a timeout. A client with an outdated member list must also hear single members (R7).
- **A check that is reused for some seconds.** It saves a round trip, and gives the thief of a revoked CA the JWTs of those seconds.
- **No read of the admission at the issuer.** It saves a round trip, but a revoked workload would get a certificate, and `LogIn` would not report the denial.

The round trips take a third of the deadline, so the late logins of that run waited in queues.

## Cost

If the first issuer has died behind an open connection, the login reaches the second one Q later than before. A shared check without a verdict delays the single ones by at most 1 s.
