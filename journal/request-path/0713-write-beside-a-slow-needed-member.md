# A put never got its receipt while the quorum needed a member with a round trip over 3 s

**Found by** a model tester (fixes25-1). The write was applied, and the client reported an unknown outcome after 60 s.

**Cause.** Once more than f members have replied, the client signs a new attempt each second. It retained three, so it forgot each just before the needed reply arrived.

**Fix.** The oldest attempt stays, in addition to those three, while more than f members have replied to it and they form a quorum with the pending ones. No timing changes.

**Rejected.** Doubling that second would also delay the repetition after a lost reply.

**Cost.** One more retained attempt per frame. The client still sends one attempt per second until the late reply arrives.

**Test.** `TestWriteCompletesIfQuorumNeedsMemberWithSlowReplies`, which fails without the fix. A first version raised the delay in one step and passed without it, probably because the host replaced the silent connection.
