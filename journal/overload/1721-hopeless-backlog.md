# A host sent reads that could not meet their deadline

**Found by** a model, as a known issue. With replies that take 3 s and timeouts of 6 s, a host refused nothing, and filled its frames with reads that had under 3 s left.

**Cause.** A frame that expired gave no estimate of an answer's time. The estimate was also capped at a third of the request's age.

**Fix.** The late answers of a lane's last expired frame count for the estimate. Two frames count if their ends are a quarter of a duration apart, because an outage ends all frames together.
The cap is the request's age, so it is refused only after half of its timeout.

**Test.** `TestHopelessBacklogIsRefusedWhileEveryFrameExpires`, which fails without the fix. v0.3.0 also refused the reads that could still be answered. That contradicts L2, and is not restored.

**Cost.** A request of a backlog can be refused after half of its timeout instead of three quarters. Without any answer, requests still wait for their deadline.
