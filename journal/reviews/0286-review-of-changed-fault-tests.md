# Review of fault tests that had changed without a second reader

A model that wrote none of these changes compared each with its predecessor.

| Commit | Test | Verdict |
|---|---|---|
| 0cae0a8 | `TestO1LaggingCheckpointsSlowLargeWritesWithoutStoppingThem` expects 200 ms | Not weaker. It measures 203 ms at 154cf3e, which added it, before and after 0cae0a8, and today. So 130 never passed, and the tolerance is unchanged |
| c5bfddc | `TestVariedProposalsStopNoCorrectReplica` | **Weaker**: a rejected put passed. With `requireSavedPut` again, all 150 seeds pass |
| c814b2f | `clock_skew` and the allowed skew | Not weaker. Before, every seed allowed 2 s; the commit adds 30 s for seeds without that fault. No seed has ever combined the fault with the default |
| 99e1f98, 8d290b4 | `WaitForCheckpoints`, `TestAudit` | Not weaker in what they assert. The timeout bounds a set-up step, which needs 16 blocks per checkpoint at one idle block per second. The load is another company's, and ends before the crash |
| ea90612 | `TestRandomFaultsLeaveHostCorrectAndIdle` | Not weaker. Reads are spaced by design since then, and the test still requires the exact counts of frames that show a leaked window |
| 661427d | `TestAppliedWriteDoesNotMatchErrRejected` | Not weaker. Its subject is the error of a canceled write whose context has another request's rejection as its cause, which does not depend on the host |
| 457e8fd | The checker's resumption | Stricter: fewer outages count as interrupted |
| 757abd0 | The checker's revoked workloads | Stricter: it adds a check and a corruption |
| Journal 08 | Seed 2002469 | Right: the member has no key in the started epoch, so a further fault is the (f+1)-th |
| Journal 08 | Seed 11005532, and a removed company's return | **Weaker**: each changed the simulator and the manual in place of the product. They are `known-29` and `known-30` |
| Journal 100 | Seed 731001513 | Right: a member whose disk lost its keys is faulty until it has new ones |

**The checker detects a revoked signer.** In a run with seed 11136837378632166554, on four busy cores, every promise held, and all 3 corruptions of "a revoked signing key signs no later receipt" were detected, as were the 3 of a revoked workload.
Two corruptions of linearizability were not. "Partial transaction" could pick a transaction outside the checked groups or drop a step without an effect; it now drops a put in a group, and is detected in that history.
"Stale read" needs a key with 51 versions, and that slow run reached 32, so the check rightly calls such a run insufficient.
