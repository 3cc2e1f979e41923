# Two connection keys could rotate one user

A model tester suspected it, and a test confirmed it. Users belong to a server, but the configuration compared them per `connection_key`. Two URLs for two databases of one server let each rotation end the other's password, or publish the other URL's administrator.

**Fix.** At the start and in `rotate`, `CheckSharedUsers` compares users by the URL's host and port.
It misses two names for one server, separate configuration files, and a URL that changes while a rotator runs. PostgreSQL's system identifier would also match a restored clone, and the other engines need further privileges for theirs.

**Test.** `TestEngines/*/SharedUserIsRefused`.

**Cost.** A pooler that routes one address to several servers with equal user names needs a host name for each.
