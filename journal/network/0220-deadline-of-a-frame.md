# A backup dropped a frame at the deadline of its first write

**Known** since [160](../reviews/0160-second-review.md). The later writes of the frame were then no longer timed or proposed by that replica.

**Fix.** A request leaves the queue when all its deadlines have passed. No cost.

**Test.** `TestFrameStaysQueuedUntilItsLastDeadline`.
