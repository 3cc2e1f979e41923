# Every relay was late beside a silent member

The simulator found it in 1 of 3,580 new seeds (964200580 at 3851f6c). A multi-get was not answered within 7.5 s, beside one silent liar.

**Cause.** A host leaves a member out of its relayed frames for 5 s after an unusable answer, as long as q remain. Correct members' answers are unusable now and then, as around a rotation. The q that remained included the silent one,
so no relay could find a quorum. The host tried three relays, each for a timeout that earlier faults had raised to over 2 s. The trace shows the missing answers; that their tickets were omitted is read from the code.

**Fix.** A late relay ends all such omissions. The seed then converges in 2.5 s.

**Cost.** After each late relay, a member that sends wrong MACs can spoil one more relayed frame, whose reads are then asked directly.

**Test.** `TestLateRelayEndsOmissionOfMembersFromRelayedFrames` needs four frames without the fix, and two with it.

**A remainder** (seeds 1600006141 and 1600011137, the two failures in 11,953). The host counted the waiting relay and the silent liar as more than f silent members, so it kept that relay and the omission until the frame expired, twice.
A frame that omits a member is now replaced whenever it is late. Both seeds pass; `TestLateRelayEndsOmissionBesideMembersThatAreKnownToBeSilent` fails without it.
