# Floods of subscription changes and unmarked lists were not paced

The rest of K18 ([311](../overload/0311-floods-without-a-share.md)), found by the measurements of [193](../overload/0193-floods-without-the-client-library.md).

**Cause.** Every message that changed the subscriptions was exempt from pacing, so that a host with thousands of watches is not stalled. Subscribing and unsubscribing in turn
was therefore free. A list in a frame of small reads moved to the bulk class, but was not paced either.

**Fix.** Growth beyond an identity's peak of subscriptions stays exempt, because a quota bounds it. Other changes are exempt up to 4,096 plus twice the peak per minute, which covers a host
that closes and reopens all its watches, or renews its certificate. The allowance is per identity: one per company would let a flooder delay its company's other hosts.
No correct host sends an unmarked list, so each is paced.

**Cost.** An identity that exceeds the allowance is read more slowly once its company's paced messages take a sixteenth of the workers' time. One that fills its quota of 32 MiB
gets about 3,000 unpaced changes per second. The effect on a real flood was not measured.

**Test.** `TestFloodOfSubscriptionChangesIsPaced` and `TestFloodOfUnmarkedListsIsPaced` fail without the fix. `TestHostThatRestartsAllItsWatchesIsNotPaced` shows the allowance.
