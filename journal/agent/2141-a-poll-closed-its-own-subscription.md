# Under a low request quota, a subscription's own poll closed it

**Found by** a model tester (`fix10-2`), against entry 2101. The WebSocket closed with 1013 after 30 s at 50 requests per second, and after 65 s at 200.

**Cause.** A poll uses up the quota for seconds. The read of a changed key's metadata was then refused, and its error ended the stream.

**Fix.** `readKeyChanges` reads through `feedReader.runRead`, as a poll does.

**Test.** `TestReadOfChangedKeyWaitsForRequestQuota` fails without the fix. The tester's subscription stays open for its 70 s at both quotas, and misses no event.

**Cost.** Events are delayed while the quota refuses their reads. Refusals that outlast the agent's timeout still close the subscription.
