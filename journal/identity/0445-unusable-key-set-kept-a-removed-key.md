# A removed JWT key kept logging in if the remaining keys were unusable

**Found by** a model tester (fixes8-4). The provider removed its signature key and kept an encryption key, and the removed key still logged in.

**Cause.** A set without a usable key, or with more than 128 keys, counted as an outage, through which known keys serve for a day.

**Fix.** Such a set still adds no key, but withdraws each known one that it lacks. `"keys": null`, which Go writes for an empty list, had the same effect and is now an empty set.

**Cost.** None. A JWT under the withdrawn key fails as unavailable, with the reason why the set is unusable.

**Test.** `TestUnusableKeySetWithdrawsKeysThatItLacks`, which fails without the fix. The tester's script passes.
