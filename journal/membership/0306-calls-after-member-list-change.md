# The first status after a change of members reported healthy replicas as unreachable

**Found by** a model tester (`consensus-6`), in 19 of 20 runs.

**Cause.** A call that waited for a connection failed when the previous connection, or a dial under the previous list, ended.

**Fix.** Only the failure of a dial under the current list fails the waiting calls; otherwise the host dials again. `Close` now ends them itself. It costs nothing.

**Test.** `TestCallOutlivesEndOfEarlierConnection` fails without the fix.
