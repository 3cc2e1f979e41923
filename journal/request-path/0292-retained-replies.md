# One liar made a client retain 8 MiB per session

**Found by** a model tester (`liars-2`). The live heap grew by 8 MiB per session until the process ran out of memory.

**Cause.** Decoded fields alias the received message. Each session kept its last refusal from each member, and so the whole message.

**Same mistake elsewhere.** A `Receipt` kept the signatures and results of the replies, and an epoch record kept its message. A frame that waited for a silent member kept the others' replies at any size.
Bindings and member list steps are kept once per connection, which is bounded.

**Fix.** A refusal is copied on arrival, with at most 512 bytes of its detail. Outcomes and epoch records are copied. A write reply or direct answer with more than 64 KiB besides the requested results is malformed.

**Cost.** A few small allocations per frame of writes.

**Tests.** `TestSessionsDoNotRetainLongRefusals`, `TestReceiptsDoNotRetainPaddedReplies` and `TestFrameDoesNotAcceptOversizedReply` fail without the fix.
