# `TestKeysRotateUnderLoadWithoutErrorOrReconnect` fails on a starved machine

It failed once in a full run beside other load, with one handshake too many at a replica.

**Cause.** With three copies on two cores, it failed in 3 of 6 runs, and in 4 of 6 at 9a522da4. A build that logged each handshake showed only hosts' connections in the lines that I read.
A stalled host dials further gateways, and some of those connections close within seconds. The test allows one handshake per added connection that is still open at its end. No rotation is involved.

**Fixed later**, in [2020](2020-rotation-test-counted-initial-handshakes.md). The replica has one counter for all handshakes, so the test cannot subtract a closed host's. Allowing more would loosen it. `TestRotationsUnderLoadCauseNoDialOrHandshake` makes the exact check in the simulator.
