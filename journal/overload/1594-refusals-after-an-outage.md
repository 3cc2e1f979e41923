# The backlog of an outage was refused as an overload

**Found by** a model tester (gateway-4), and recorded in journal 1418. After an outage of 31 s, hundreds of writers with a timeout of 40 s got `ErrOverloaded`.

**Cause.** `cannotMeetDeadline` took the last frame's duration for the time that an answer needs, and that frame had spanned the outage. An expired frame of reads counted too.

**Fix.** The estimate is the shorter of two answered frames that did not overlap. An outage delays all frames in flight, but none that is sent after it.

**Test.** `TestBacklogOfAnOutageIsNotRefused`. It shows the bug only if a frame leaves after the writes have started, because no write has missed a frame otherwise.

**Cost.** When frames become slow, the refusals for a deadline start one frame later.
