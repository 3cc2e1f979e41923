# The testers' reproductions before the release

One run of adapted copies, near 18e6e513, at load averages of 110 to 300 on 32 cores. 141 of 145 passed.

| Script | Result |
|---|---|
| `known-28`, `known-30` | Show. Both are known issues. So is `known-1`, which passed by chance |
| `scale-1` | **Shows:** the first write came 22.6 s after the restart, against a limit of 20 s. None of 6,000 gets failed; its report has 58.7 s and 5,959. Each get cost 347 packets, so hosts that dial more gateways are a likely cause. It was not traced, or repeated on an idle machine |
| `leads-4` | Showed. It used a token after its CA was revoked, and so passed only within the agent's cache of 1 s. With the new token from the file, it passes 3 of 3 runs |
| `scale-3` | Passes, but only 9% of its requests were on time, which it does not check |
| `liars-10` | Passes, but shows nothing: the faulty gateway collected at most 16 records for a burst, where a relay had 4,000 |
