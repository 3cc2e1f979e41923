# Open: a small loop stays refused beside another session's large writes

**Found by** a model tester (clients4-4), as a regression of the bound of 32 MiB in [643](0643-refusals-that-outlast-a-flood.md). After a flood, 80% of the calls of a loop of 500 small puts were refused for as long as
another session of the same `Client` and company kept 48 MiB of writes in progress. Nothing is lost.

**Cause.** The bound applies to the whole lane. The other session exceeds it alone, so each new detection ends in the call that starts it, and the loop never gets a second without a refusal.

**Failed attempt.** Counting only the bytes added since the detection restarted ends these refusals. But a lasting flood of large writes then keeps what each detection has admitted: with frames of 500 ms, its backlog
peaked at 39, 68, 97, 126 and 155 MiB in successive periods of 10 s, against 32 MiB in each. `TestL2LastingFloodOfLargeWritesKeepsBoundedBacklog` fails too.

**Not built.** A bound per session, which a flood over many sessions would escape. Removing the bound would bring back writes that time out, which is worse than a refusal.

**Test.** `TestRefusalsOfLoopBesideLargeWritesEndAfterFlood` is expected to fail. It passes with 20 MiB of large writes, and without the bound.
