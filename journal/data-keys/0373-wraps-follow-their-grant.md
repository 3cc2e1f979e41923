# The company of a rejected first grant could decrypt

**Found** by a model tester (known-14). A grant that the quota rejected with "Nothing was changed" left wraps of every version in the grantee's
replica's log. A grant with an unknown outcome that never executed did the same.

**Cause.** The wraps travelled in the grant's request, and replicas log a request whatever its outcome. The client predicted some rejections, but
cannot predict all.

**Fix.** A grant or unblock carries no wrap. It makes the data key stale, so later writes include the new recipient, and marks that company
incomplete. After the receipt the client reads the namespace and sends the wraps; the last batch clears the mark. So repeating an interrupted grant
completes it, and repeating a complete one sends nothing. A read that falls between waits up to 3 s for its wrap. The query that predicted rejections
is gone. The other senders of wraps, installs and `rewrap`, address only the recipients of a verified read.

**Cost.** Each grant makes one more read. A first grant also makes one more write per 128 versions, and causes a new data key version. If it is
interrupted, the grantee cannot read earlier values until it is repeated, which its error says. A company that got wraps from a rejected grant under
an earlier release keeps them.

**Test.** `TestRejectedFirstGrantSendsNoWrap`, `TestFirstGrantWithUnknownOutcomeSendsNoWrapUntilItIsRepeated`, `TestReadBetweenGrantAndItsWrapsWaits`.
The second first interrupted the wrong write, a late reply to the put before it.
