# The checks of the release

Each ran once, on one machine and beside the others. The product's code last changed at 86b196aa.

| Check | Commit | Result |
|---|---|---|
| `.ci/run` | 714f66a2 | Passed in 23 minutes. An earlier run at f62588b1 failed one test whose precondition could be missed, which now waits for it |
| A model tester's recording ([3150](3150-final-check-of-independent-requests.md)) | ee201463 and 714f66a2 | No violation |
| `make test-alerts` | 714f66a2 | All 15 passed |
| `make mutation-test` | ee201463 | Passed |
| A release archive, and `go install` from a clone of a local URL | ee201463 | Both binaries start. The archive's ran `consortium-local` at a tenth of its fleet and time, without a violation; its worst share was 65% |
| The soak, cut to 15 minutes, 200,000 keys and 4,000 op/s | ee201463, from the archive | No violation in 2.1 million operations. Its four cores were overloaded, and 41% of the requests failed. The whole soak did not run |
| New simulator seeds, 16 minutes | ee201463 | **2 of 7,793 failed** |
| New simulator seeds, 30 minutes | 714f66a2 | **6 of 16,207 failed** |

## The failed seeds

None had a wrong answer, a lost write or a fork.

| Seeds | Failure | State |
|---|---|---|
| 3008210675 | A host's reads never ended | Fixed ([2418](../request-path/2418-a-binding-that-was-never-replaced.md)) |
| 8211208 | A company that was removed and added again caught up too late. Its replica fetched one to four large blocks per request, with pauses of up to 1 s | Known issue 237. I suspect the pacer of C8, and did not confirm it |
| 2008310260, 10008310649, 3008311678, 2008311576, 10008310745 | A write missed the bound on progress | Known issue 238. In each, the first company's replica runs twice, and its separate gateways fail or lie |
| 3008311039 | A repair (C7) installed a checkpoint that four correct members stated | Known issue 239. The replica had executed that block, so the checker may be wrong |

I traced only 2008310260 of the third row. The host's current gateway served its reads and dropped its writes. Copies went to a lying gateway and to the Byzantine member's in turn, at about one a second.
A copy through a correct gateway finally won after 6 s, but that connection closed at once, and the host kept its current gateway. Why it closed is the first thing to find.

This campaign should have preceded the deletion of streams, when these could still have been compared and repaired.
