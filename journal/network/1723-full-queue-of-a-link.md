# A link dropped the fragments of many large messages

**Found by** a model, as a known issue. A link's queue holds 128 MiB, and 128 hosts may each have 2 MiB in flight. Results that travel to a gateway had the same limit.

**Fix.** Above 32 MiB, a channel that holds over 64 KiB of the queue waits. A replica continues at the host's next acknowledgement. A gateway stops reading the host,
but only if every quorum needs one of those links, so f slow members pause nobody.

**Tests.** `TestLinkDropsNoFragmentOfManyLargeWrites` and `TestLinkDropsNoFragmentOfManyLargeResults` fail without the fix. The first used to require a queue of 192 MiB, and now sends as much through a gateway.
`TestOneStalledLinkPausesNoHost` covers the slow member. The delay of other writes beside 128 hosts, which first showed this, was not measured again.

**Cost.** A paused host's other requests wait too. The links of up to f slow members still drop, and so does one with over about 1,200 large messages at once.

**Known issue,** listed after a review. The delay stays listed, without a test, until it is measured again.
