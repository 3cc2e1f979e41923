# Revoking a member's last key stays deferred

**Found** in M7 (K10). The requirements let any company revoke a member's key at any moment, and say that a revoked key counts toward no quorum.

**No fix exists in the fault model.** Keys enter by commands in the log, which need q votes. Let n be 3f+1, and let the f faulty companies revoke both keys of one correct member and fall silent. Then 2f members can vote,
so no INSTALL-KEYS is ever ordered. The revocations are valid, and look the same as those of a correct company that knows of a theft. So one of three must go: any company revokes alone, every revocation is immediate, or f faults cannot halt the cluster.

| Tried | Why not |
|---|---|
| Immediate while fewer than f members lack keys | One correct member without keys suffices for the halt |
| More standby keys | The faulty companies revoke them all in one block |
| Immediate for the member's own company | The faulty ones revoke the other key first, and so turn an ordinary revocation into the halt. An owner that accepts the risk has SUSPEND |
| The key votes only on blocks that install keys | It still counts toward a quorum, and a barrier commits its ancestors |
| A certified key votes before it is in the log | Members would count different keys in one epoch |

**Test.** `TestRevokedLastKeyStopsVotingAtOnce` is expected to fail.
