# The Redis fence needed a write

A model tester found it. A replica, or a server at `maxmemory`, refused every rotation, and so every revocation.

**Cause.** The fence was a `WATCH` on a key that each change wrote.

**Fix.** The change runs on a connection of a temporary user, and each fence first deletes that user, which closes its connections. The user is disabled right after its login. `CLIENT KILL` would have needed a new privilege.

**Test.** `TestServerSetups/redis/ReadOnly`; `TestEngines/redis/StopAfter` for the fence.

**Cost.** A second connection per change. An interrupted attempt leaves that user until the next one. The fence of v0.4.0 and this one do not exclude each other, so a company's rotators upgrade together.
