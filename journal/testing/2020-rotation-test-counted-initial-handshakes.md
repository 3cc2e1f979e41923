# The rotation test counted handshakes that no rotation had caused

**Found by** a full run beside other load ([1709](1709-handshakes-of-starved-hosts.md)). Each series below is three copies of `TestKeysRotateUnderLoadWithoutErrorOrReconnect` on two cores, beside a load of low priority.

| Cause | Fix | Failures |
|---|---|---|
| | None | 8 of 9 |
| A stalled host dials further gateways, and closes them again | Each host reaches only its company's gateway (`HasOneGatewayPerHost`), and the test allows no handshake at all | 2 of 9 |
| A link whose 20 initial probes all take over 2.5 ms dials 8 stripes. The counts rose by multiples of 8 | The count starts after a rotation interval without a handshake | 2 of 15 |
| An issuer that starts before a replica may lack that channel until its next read, 30 s later. The replica's sessions rose with its handshakes | The issuers restart once the replicas serve, and the count starts when every replica has all nine sessions | 0 of 15 |

**Rejected.** Subtracting the hosts' own count of dials: issuers export none, and a cancelled dial completes no handshake, so it would allow too many.

**Strictness.** The test allowed one handshake per added connection, and now none during the same four rotations. It fails on a build that closes the link to one peer at each rotation.
It no longer sees a dial of another gateway. `TestRotationsUnderLoadCauseNoDialOrHandshake` forbids those in the simulator, where no stall can cause one.

**Remaining.** A link that already has stripes adds more if its rate rises. That was seen once, between the last check and the end of the test.

**Cost.** The test waits at least 4 s longer.
