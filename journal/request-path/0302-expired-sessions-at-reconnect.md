# A host with 16 expired watching sessions could not reconnect

**Found by** a model tester (`stress-4`). After an outage, no expired watcher got `ErrDenied`, and a valid one got no change.

**Cause.** A new connection began with the proofs of the last used session and of all subscribers. The replica closed it after 16 refusals, before any valid proof or read, and the next connection did the same.

**Fix.** A certificate is *likely refused* if it has expired by the host's clock, or if more than f members refused its last proof, as after a restore. Such a session is not proved at a reconnect, and does not replace a better one as a connection's first session.
While a host has no better one, each frame proves one of them, so each gets its answer. The host's clock decides only the order, never the verdict.

**Failed attempt.** The limit of one per frame first applied to every new connection, which needlessly cut the frames of a host that has valid sessions.

**Cost.** A host with only refused sessions needs a reconnect for each 16 of them.

**Test.** `TestExpiredSubscribersKeepNoSessionFromReconnecting` fails without the fix. The fixture's replicas now close a connection as the real ones do.
