# Fencing tokens, key grants and the order of rotations

A model tester found these three bugs without any fault. Each fix has a test that fails without it.

| Bug | Fix | Rejected |
|---|---|---|
| The fencing token was the lock's version, so it restarted at 1 under a new `state_prefix` | The lock's sequence number, which rises across keys and restores | Forbidding a change of `state_prefix`, which a rotator cannot detect |
| The start probed one key per prefix, and missed a missing grant on a single key | One read of the permissions for each other key | A write for each key, which would be ordered and logged at every start |
| In 3 of 12 runs, `rotate --all` failed for a credential that logged in while its administrator's password changed | Administrators finish first | Retrying a refused login, which would delay the report of a wrong password |
