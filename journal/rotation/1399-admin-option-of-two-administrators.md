# Two PostgreSQL administrators rotated only once

A model tester found it. On PostgreSQL 18, the second rotation of two administrators with `CREATEROLE` failed, and so did each later one.

**Cause.** Each needs `ADMIN OPTION` on the other, which would be a circular membership.

**Fix.** The start and the fence refuse to publish an administrator that could not change the other. The guide names the set-ups that work: one administrator, or two superusers.

**Test.** `TestServerSetups/postgresql/AdminOption`.

**Cost.** That set-up is refused, and not made to work. The test needs a current PostgreSQL.
