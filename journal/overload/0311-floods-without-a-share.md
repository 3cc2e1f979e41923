# Floods of handshakes and keepalives had no share

**Found by** the measurements of [193](0193-floods-without-the-client-library.md), and listed as K18. **Partly fixed.**

**Handshakes** waited for their slots in one queue, so one flooder delayed every other dialer by its whole backlog. Once the burst is spent, each source address (or IPv6 /64) now has only as many waiting as there are slots.
The limit does not apply during a burst, because a second queue would slow a fleet that reconnects from one address. `TestHandshakeFloodOfOneSourceLeavesTurnsToAnother` fails without it. The effect on a real flood was not measured.

**Keepalives** on a peer connection were free. More than 4,096 empty frames per second now end a connection. `TestFloodOfKeepalivesEndsConnection` fails without it.

**Open, for lack of time.** Subscribing and unsubscribing in turn, and unmarked lists within the window, get only the scheduler's second tier, and are not paced. Pacing every change of a subscription would also stop the connection of a host
that closes thousands of watches, and a better rule needs a measurement. `TestFloodOfSubscriptionChangesIsPaced` is expected to fail.
