# A first grant restarted a rotated key's period

A model tester granted a rotated key 11 s into a period of 15 s, and the next rotation came after 26 s. The grant saves the value again, and the rotator counted from the current version's creation.

It now counts from the first of the consecutive versions with that value. The record's time would be simpler, but unsafe: after a rollback to the other user's password and back, consumers need a whole period again. A copy of the record itself changes nothing, since the key's time decides.

The agent's `last_vault_rotation` still shows the copy's time, because a new grantee may not read the version before it. Its `ttl` is at most half a period either way.

Test: `testGrantKeepsPeriod`. Cost: each rotator reads the previous version once after each change of the key.
