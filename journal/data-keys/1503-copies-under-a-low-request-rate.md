# A first grant never completed under a low request quota

A model tester granted a prefix of 300 keys at 100 requests per second. A batch of 128 values used up the rate with its gets, so its key checks were refused at every attempt.

A batch now has at most a third of the quota's requests per second: each value takes a get, a key check, and before the switch possibly a read of its metadata.

Test: `TestGrantOnPrefixFitsCopiesToRequestRate`. Cost: one read of the quota for each pass over a scope with more than three keys.
