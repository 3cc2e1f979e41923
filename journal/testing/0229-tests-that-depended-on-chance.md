# Two tests depended on chance

**Found by** the full test run, and by a run beside other load.

**`TestLogsReplayOnOtherMachines`** requires that some malicious request leaves an approval pending. At 508d104 only 3 of 1,164 did, since an approval needed a valid drawn
certificate, an admitted signer and a valid change at once. The requests are filled by reflection, so this round's new protobuf fields shifted the draws and left none. The replays themselves agreed.
Each malicious block now also holds a random change that the real operator approves: 26 of 1,308 requests stay pending, and 28 with twelve other seeds. The seeds and the assertions are unchanged.

**`TestAgent/UnknownOutcome`** pauses two primaries and expects 424 from a DELETE whose write may wait 10 ms. It got 204 in 1 of 20 runs at a load average of 95.
The first suspicion was a false confirmation, but the handler answers 204 only after a quorum has signed the result. The DELETE reads before it writes, and that read can wait for a paused replica (290) until both
primaries are replaced; a write can then be saved within 10 ms. The first repair lowered the timeout to 1 µs. A second reader rejected it: every write then has an unknown outcome, with or without the fault.
The second repair kept the 10 ms, accepted a 204 only if the view had passed both primaries, and repeated the fault until it saw the 424. A third removed the race ([500](../reviews/0500-review-of-changed-tests.md)).
