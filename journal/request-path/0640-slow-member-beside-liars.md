# Reads never completed beside f liars and a slow member

A model found it while fixing [557](0557-bulk-read-beside-a-silent-liar.md). With two forging members of seven, and a correct one that needed 3 s, a get over a round trip of 50 ms had no answer after 30 s.

**Cause.** A frame's lifetime follows the median member, and grew only after a frame that expired with fewer than q answers. The liars' answers counted, so each frame was forgotten before the answer that it needed arrived.

**Fix.** The lifetime also grows after a frame that expired with an open read and a pending member. The bound of 8 s more is unchanged.

**Cost.** A silent liar can lengthen the lifetime of the frame after a failed one. The early retry of 557 does not depend on that lifetime.

**Test.** `TestReadWaitsForSlowMemberBesideForgingMembers` fails without the fix.
