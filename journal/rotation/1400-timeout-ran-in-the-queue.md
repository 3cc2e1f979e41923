# Attempts spent their timeout in a queue

A model tester found it. Over a slow link, `rotate --all` failed for most of 400 credentials, many with "no quorum" from a healthy cluster.

**Cause.** Eight attempts per connection took their locks and then waited. A deadline that fell in a request to the store canceled all other credentials.

**Fix.** An attempt takes its only slot before its timeout starts. A step's failure no longer cancels the others. All 400 then succeeded in 29 s.

**Test.** `TestServerSetups/redis/Queue`.

**Cost.** A connection is idle while its attempt waits for the store. The effect on the rate was not measured.
