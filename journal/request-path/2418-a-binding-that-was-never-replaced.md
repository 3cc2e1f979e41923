# A binding that was never replaced

**Problem.** In simulator seed 3008210675, one host's reads got no answer while its writes succeeded. Two Byzantine members of eight had stopped, so the quorum needed every other one.

**Cause.** A member had rotated its keys, and its new binding failed the host's check, probably because that member's clock was ahead. The host scheduled a new channel. But a write counts under any unexpired binding, and each answer that counted canceled the new channel.
The host's requests named the failed binding's version, so the member never sent it again. The host could not use that member for a read until the next rotation. No answer was wrong.

**Fix.** A channel remembers that a binding has failed. A write's answer then cancels nothing, and a read's tag that lacks its binding schedules the new channel again.
Scheduling one for every such tag would be simpler, but a gateway could then cause handshakes by dropping bindings.

`TestF4InvalidBindingIsReplacedAlthoughTheEarlierOneCountsForWrites` fails without the fix, and the seed passes with it.
