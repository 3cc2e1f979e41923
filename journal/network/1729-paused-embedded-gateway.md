# Open: a paused primary stalls the hosts of its embedded gateway

`TestPausedPrimaryStallsHostsOfItsEmbeddedGatewayBriefly` expects 150 ms. A model tried these changes, each on top of the previous one, and kept none.

| Change | Longest write |
|---|---|
| None | 312 ms |
| A standby stays connected | 312 ms. The slowest hosts are new, and wait for their first dial |
| The next gateway is dialed after 75 ms instead of 300 | 197 ms |
| An echo is late after 70 ms instead of 100 | 197 ms |

A connected host waits until its echo is late, and then until a probe has overtaken it by 65 ms. A correct replica or gateway may delay an echo by 50 ms, so neither margin can shrink much.
Earlier dials would double the handshakes of every burst of new hosts.
