# A stale refusal failed later writes (seed 6161100459)

**Symptom.** A write of a correct client ended with "the certificate is expired, revoked or untrusted". It had started 100 ms after the replicas' clocks were right again.

**Cause.** The trace has no attempt of that write. For 24 ms the clocks were an hour behind, and a quorum refused an earlier write of the session, whose certificate was "not yet valid".
The last of those refusals arrived 130 ms later. The host then failed every write that waited in the session, to save a frame for each. Both request paths share that rule.

**Fix.** A refusal fails only the waiting writes that had started when its attempt was signed. Every replica refused after that moment, so within those writes' lifetimes. A later write gets an attempt of its own.
A revoked session with a steady load thus sends a frame per round trip and window slot, as it did.

**Test.** `TestRefusedWriteFailsOnlyWritesThatStartedBeforeItsAttempt`, with a mutant, and the seed.

## The other seed of that known issue, 7000100654 (open on the stream path)

It has passed since its schedule changed, so I traced it at 4575c84e. A write of 150 KiB had two replies of four: one member was Byzantine, and one had executed the write during a rebuild. The host sent no second attempt in 7.8 s.

**Wrong guess.** An expensive frame waits 8 s while a quorum holds it. But that timer had ended after 26 ms.

**Cause.** The host does not repeat an attempt while a quorum may still be receiving it, and takes any part of a long message on a connection as evidence. Its other reads returned large values five times a second, so both members counted as receiving for good.

Independent requests extend no write's deadline for such bytes (`Host.HandleProgress`). The stream path is about to be deleted, and its connections cannot tell the two directions apart, so it keeps the bug: `TestWriteThatLacksRepliesIsRepeatedBesideLongAnswers` is expected to fail.
