# One slow grant ended the wait for all wraps

A model tester paused an owner's issuer during one grant. The grantee's read timed out after 3 s. For the next minute, the same host's first reads under ten other, healthy grants failed at once with "data key not found".

A reader waits for the wraps that follow a first grant, and stops waiting after a timeout. That timeout was one field of the `Client`. It is now kept per data key version and company. The one field also kept a snapshot from waiting 3 s for each of its missing keys in turn, so the fetches of one multi-get or snapshot now share their start time.

Test: `TestTimeoutOfOneMissingWrapEndsNoWaitForAnother`. Cost: after an interrupted grant, a host waits 3 s once a minute for each affected version, and no longer once in all.
