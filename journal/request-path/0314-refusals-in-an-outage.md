# An outage after an overload refused requests

**Found by** a model tester, as a lead from reading the code. It reproduced against scripted replicas.

**Cause.** Only a completed frame ends a host's overload, and none completes in an outage. So new requests failed with `ErrOverloaded`, where they should wait for a quorum.

**Fix.** A host refuses nothing while it lacks a quorum of connections. Requests then wait, as in any other outage.

**Test.** `TestOutageAfterOverloadRefusesNothing` fails without the fix.
