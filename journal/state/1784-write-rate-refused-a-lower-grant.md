# An exhausted write rate refused to lower a grant

**Found by** a model tester who read `TransientQuota` (revision 4). It reproduces: `read-write` to `read` failed with `ErrRateLimited`.

**Cause.** The exemption went by the operation's kind, and a lower grant is a `SetGrant`.

**Fix.** Execution notes each `SetGrant` that takes a permission or shortens the expiry, and adds nothing. The rate exempts those too. A repetition is not exempt.

**Not changed.** The work rate and the request rate refill within about a second, and operators have their own. Only a stolen operator or issuer key keeps those empty, and its revocation is exempt.

**Test.** `TestChangeLogIsBoundedByStorageQuota`, which fails without the fix.
