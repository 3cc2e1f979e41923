# A closed link with an unreached barrier kept its slot

**Found by** a model tester (revoke-3). 32 such links locked out a company's gateways.

**Cause.** That of [1412](1412-stall-behind-a-bulk-barrier.md). Also, stalls were checked only once a stripe had joined.

**Fix.** The check starts with the other end's striped stream, so the link ends after 5 s.

**Test.** `TestUnreachedBarrierClosesLinkWithoutStripes`. **Cost.** A Byzantine acceptor can make a local link dial eight stripes, as it already could by delaying probes.
