# A watch remembered false hints for ever

**Found by** a model tester (`liars-4`). After two members had each lied for a few seconds, one after the other, no watch delivered a change again.

**Cause.** A watch kept each member's highest hint for its whole life, and its target never decreased. So liars of different times added up to f+1. Hints also counted without a binding, so a stolen channel key was one more liar.

**Fix.** The target is computed from the last verified sequence number and the current hints, and is not stored. A member's hints are dropped when its connection ends, and all hints when a periodic read begins.
A host ignores hints on a connection without an unexpired binding, and a replica sends its binding first. A due watch whose hints were dropped is not read, because its cursor would move backward.

**Cost.** One pass over a host's watches per periodic read and per closed connection. A replica that does not serve sends no hints.

**Tests.** `TestR6FalseHintsDoNotStopWatchForGood` and `TestR6HintNeedsBinding` fail without the fix. The simulator has no watches, because they are part of `connpool`.
`TestR6RandomFalseHintsDelayNoChangeBeyondBound` therefore runs the real `connpool` on a simulated clock, with changing liars, reconnects, and past, future and huge hints. It fails for each of its four seeds
if a periodic read keeps the hints, and does not notice if a closed connection does. Former liars that stay connected can delay a change by one read timeout of 5 s beyond the poll interval.
