# A primary that held log time back failed requests

**Found by** a model tester (`core1-3`). A lying primary repeated its parent's time for 56 s. A company at 4% of its work quota got `ErrRateLimited` for plain puts, and for `member revoke` and `member suspend` against the liar.

**Cause.** The token bucket refilled by log time alone, and holds one second. Membership commands had no exemption in debt.

**Fix.** Each block lends a bucket 8 ms of its rate, up to twice the allowed skew in total, and log time repays that. Credit never exceeds the debt, so an idle company saves none. In debt, an operator may revoke a signing key or
suspend a member once per block.

**Rejected.** A burst of 61 s would let one company occupy execution for 15 s at once. Credit only for a block that repeats its parent's time would not stop a liar that adds a nanosecond.

**Limit.** A slowed log of moderate load equals a true log of excessive load, so no rule of execution can separate them. Under such a primary a company keeps 2,000 units of work per block at the default quota: all of its quota
from 125 blocks a second, and 16% at 20. `TestFullWorkQuotaIsAvailableWhileLogTimeStands` is expected to fail.

**Cost.** Under a correct primary, a company can use 2 ms more per block until it is 60 s of its rate ahead. Its long-run rate is unchanged.

**Same mistake elsewhere.** The buckets for epochs and for publications hold 64 and 8 commands. A second backup of one company is refused while log time stands.

**Tests.** `TestBlocksRefillWorkQuotaWhileLogTimeStands`, `TestCompanyInDebtLocksOutMemberOncePerBlock`.
