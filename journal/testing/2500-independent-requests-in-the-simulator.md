# Independent requests in the simulator

## Problem

`core/host`, `core/assembler` and `core/responder` were each tested against scripts of the other two. The simulator's first seeds with all three did not end.

## What the seeds found

Seeds are offsets from 10,000,000,000. Each failure was one of liveness; no seed broke a safety check.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1, 5 | The seed never ends | A bulk read that W7 holds moved between the loop and a worker without a pause. A real member would have spun for up to 1 s per read | A held read is examined again only if the state has changed since its attempt. The simulator now fails a seed with 262,144 events at one instant |
| 272, 830, 1335, 1379, 1404 | A host stays at a dead or Byzantine gateway for ever | A probe's batch ended with its result, before its copy was judged. The probes, one per 700 ms and always the newest batch, took every grant of the budget, and their copies succeeded and moved nobody | A probe's batch stays until its copy is judged |
| 10115, 10117, 10517 | A host stays at a gateway that reports unknown channels | The gateway ends each request at once. A repetition took each grant, and failed at its timeout because no grant was left for its copy. In 23 s, one host sent 27 attempts of a write and, at the end, no copy | A repetition stays open while only the budget keeps it from its copy |
| 213, 396 | A host never learns a new member list | The simulator's. Its `time.Time` has no monotonic reading, so a step of the wall clock moved a member's uptime by up to a day, and with it the time of a channel's next steps | `responder.Config.GetClockSteps`, which only the simulator sets |

Seed 1554 failed in the same campaign and passes with these fixes; its cause was not traced.

A mutant that survived showed one more. Its test had two members whose tags did not count, and the host left no silent gateway with or without the mutant.
A host avoids members per gateway, so the first copy through each standby failed, and the standby was replaced. A get took 2.0 s. Such a copy is now repeated through the same standby.

The first guess for the seeds that never ended was a turn whose deadline is now. Three stack dumps of each showed the reads instead.
The other causes needed a trace of the items between hosts and gateways, which `--trace` now prints.
