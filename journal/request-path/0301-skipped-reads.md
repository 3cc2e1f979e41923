# One session's large reads starved the others on its host

**Found by** a model tester (`stress-6`). Beside 64 readers of a 300 kB value, another session's lists and watches timed out.

**Cause.** A member answers only the first reads of a frame once those fill the answer. A skipped session returned to the end of the round robin, behind the busy one, so it was skipped again.

**Fix.** A session that got no answer in a frame leads the next one. It costs nothing.

**Test.** `TestReadsThatFillEveryAnswerStarveNoOtherSession` fails without the fix.
