# A missing synchronous standby kept the administrator's URL invalid

A model tester suspected it, and a test confirmed it. `COMMIT` waited for the standby. Once that wait was cancelled, the new password was in effect. Every later attempt logged in with it, set it again, and waited again, so none published it.

**Cause.** A resumed attempt repeated a change for which it had evidence.

**Fix.** As on MySQL, a session that has logged in with the pending password changes nothing.

**Test.** `TestServerSetups/postgresql/MissingSynchronousStandby`.

**Cost.** The published password may not be replicated. After a failover, an operator must roll the URL back.
