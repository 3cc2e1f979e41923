# A fast clock shortened the period

A model tester suspected it by reading. The due time is in log time, and the rotator compared it with its own clock. A clock that was ahead ended the previous password early by its skew.

**Fix.** A scheduled rotation also requires that the log time which f+1 replicas report has reached the due time. The rotator advances that reading by its monotonic clock, for at most a minute.
Checking the time of the lock's write was rejected: by then the record has a pending password, which makes the rotation due for every rotator.

**Test.** `TestFastClockDoesNotShortenPeriod`, with a simulated status. No run had a skewed process.

**Cost.** At most one status request per second and rotator, and only while rotations are due. A rotation starts up to a second later.
