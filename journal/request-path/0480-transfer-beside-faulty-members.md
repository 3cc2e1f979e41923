# A result that was arriving counted as an outage

A model tester found it (fixes11-3): at 2 Mbit/s with one or two of seven replicas down, about half of the exports reported no quorum.
`TestSnapshotTimeoutWaitsForBytesInTransit` failed once in CI with all replicas up, with the same symptom.

**Cause.** A caller's timeout waited only while the frame's did, which needs more than f members that owe an answer. Beside f faulty members
that count is not reached: the quorum needs the statement of the result's sender, and without a quorum no further copy is requested.
The frame then also expired, and its result was discarded on arrival. With scripted replicas, liars had the same effect as stopped members, and
healthy members left gaps of over 3 s too, between the requests for further copies and behind copies of settled results.

**Fix.**

- A snapshot's timeout waits while q members are connected and any is transferring. A watch's waits while a member that owes its read is.
- A frame that expires while its answer arrives is repeated as before, but still takes that answer. Each sender keeps one such frame per read.
- The wait ends after 2 minutes in which the host completes nothing. The earlier bound was per frame, so a liar that trickled bytes could renew it with each retry.

**Rejected without a run.** Counting disconnected members as awaited. It does not help beside liars that answer, and a liar could state a false floor,
disconnect, and so let another hold the frame.

**Cost.** In an outage that leaves q members connected, one liar can delay the error by 2 minutes. Reads that can get a quorum wait for a liar no longer than before.

**Test.** `TestLargeResultsCrossSlowLinkBesideFaultyMembers` and `TestExpiredFrameTakesResultThatIsArriving`. If expired frames are dropped, three results cross the link 16 times instead of at most 9.
`TestLiarThatTricklesBytesHidesOutageForBoundedTime` fails without the bound. The tester's script passed 5 of 5 runs, in 60 to 74 s, and the CI test 30 of 30 on loaded cores.

**Left as it is.** The tester also saw a healthy export of 8 MB download about 21 MB. A repetition downloaded 21.7 MB in 87 s. That is within the f+1 copies of
[296](0296-large-result-on-slow-link.md), which keep a liar that trickles bytes from holding a read.
