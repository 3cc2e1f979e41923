# The manual understated how long the old cluster can run after a restore

**Found by** a model tester (`operator3-4`). With six voters, the old cluster saved a write after f+1 = 2 companies had applied.

**Cause.** The old cluster ends when fewer than q disks remain, at n-q+1 applications. The manual said f+1, which is the same only if n is 3f+1 or 3f+2.

**Fix.** The manual states n-q+1. No code used the number, and none can meet the smaller one: four untouched replicas of six cannot tell two that have applied from two that are down. So there is no test.
