# A large put never got its receipt over a slow uplink

**Found by** a model tester (`stress-2`). At 5 Mbit/s, a put of 1 MiB ended with an unknown outcome after 100 s.

**Cause.** The ping waited behind the write, so the host closed each connection after 3.5 s and sent the write again. New attempts added further copies.

**Fix.** A replica sends a pong for each 250 ms in which a part of one message arrives. The kernel's count of acknowledged bytes was not used, because a TCP proxy acknowledges what it has only buffered.
A new attempt leaves out the members that are still receiving an earlier one, and waits if no quorum remains. So f liars cannot hold it back. The oldest attempt stays valid while it is being received.

**Cost.** Up to four pongs per second on a slow connection.

**Tests.** `TestLargeWriteCrossesSlowLinkOncePerMember`, `TestWriteReachesSlowMemberBesideSilentLiars` and `TestOnlyMessageThatArrivesSlowlyGetsPongs`.
