# A changing key was unreadable beside slow replies

**Found by** a model tester. [0645](0645-replies-slower-than-the-history.md) has the cause: the slow member's floor has left the others' history when it arrives.

**Fix.** Once more than f members have refused that floor, the host asks them under a second frame number, which gives them current floors. The slow member keeps its old one, and so can answer as of theirs.
Replicas are unchanged. Every floor is still from after the read's start, which is all that R5 needs.

**Rejected by reading.** A common future sequence number needs an estimate of the blocks per second that liars cannot move, and replicas hold such a frame for only 1 s.

**The first version caused a bug,** which a slow-link test found. Members that refused only the result of an agreed statement were renewed too, and five sent it at once. A read with a quorum now renews nothing.

**Test.** `TestChangingKeyIsReadableBesideRepliesSlowerThanHistory`, which fails without the fix.

**Cost.** The read takes two round trips of the slow member, and is charged twice at the others. It still fails if the requests take over 2 s to arrive as well.

**Known issue,** listed after a review. `TestChangingKeyIsReadableBesideLinkThatIsSlowInBothDirections` has 2.2 s each way, and gets no result in 30 s. With 2.1 s each way, the read took 16 to 17 s. At 2.2 s, the first read of a key that does not change took 17 s too, and the next 4.4 s.
