# A standby in a list of hosts refused for the primary

A model tester suspected it, and a test confirmed it. With a lagging standby first in a PostgreSQL URL, its refusal of a new password failed `login`, locked out a single administrator, and counted as evidence that the published password was invalid.

**Cause.** The driver stops at the first host that answers 28P01, before it applies `target_session_attrs`.

**Fix.** The engine tries each host separately as the administrator, and uses only the primary. If it finds none, a user's login test is inconclusive.

**Test.** `TestServerSetups/postgresql/MultipleHosts`.

**Cost.** With several hosts, up to one more login per host and connection.
