# A sent write outlasted its two minutes

**Found by** a model tester (gateway-6). A new member list dissolved a write's frame, no quorum connected, and the call ended only with its context.

**Cause.** Only a frame's next attempt checked the deadline. A queued write had none, and that of a large frame could be over a minute away.

**Fix.** `writeExpiry` holds every write from its first attempt until it is done, and replaces that check.

**Test.** `TestSentWriteEndsAtItsDeadline`. **Cost.** One slice entry per sent write.
