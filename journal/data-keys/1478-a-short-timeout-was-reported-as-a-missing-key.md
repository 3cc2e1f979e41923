# A short timeout was reported as a missing data key

A model tester's history checker reported "data key not found" for values that were less than a second old. Entry 1466 was the first guess, but with it fixed, one of two runs of three minutes showed the error again. That get overlapped an unfinished first grant and ended after 10 ms, and its host had no earlier timeout for that wrap.

The load gives some reads a short context. If that ended during the wait for a wrap, the client returned the issuer's last "not found" without the context's error. The record does not hold that get's deadline, but no other path ends the wait early. The error now wraps the context's, and no longer counts as a key that cannot be decrypted, which a grant or rollback would skip.

The same run had one `GetMany` that failed with `ErrDataKey` under a lowered request quota, whose message names the rate limit. It is not analyzed.

Test: `TestTimeoutOfOneMissingWrapEndsNoWaitForAnother`. It costs nothing.
