# The test of lying members expected a proof that no host can have

**Found by** a timed run of `make test`: in `TestLyingMembersAreNamed`, `heptad status` named neither of two members in the mode `ForgeReply`. I first took that for starvation, but it repeated in 2 of 5 runs of that test alone.

**Cause.** Half of that mode's forgeries, chosen by a bit of the true digest, keep the true digest beside the false result. On a member's own channel that was a provable lie.
With independent requests the member's tag covers only the digest, so its statement is true, and the gateway could have replaced the result. The host rejects it and accuses nobody (Q2).
A check compares two states, so it misses such a member in about one of four runs.

| Option | Verdict |
|---|---|
| Count a result that does not match its tag | A gateway could then accuse any member |
| Probe more states | Lowers the rate, and a member that always keeps the digest is still not named |
| A forged head always has its own digest | Chosen. Forged gets still keep the true digest half of the time |

It failed in 7 of 17 runs before, and in none of 12 after. No assertion has changed, but the fault has: this is a loss of detection with independent requests, and the incident guide now states it. Such a member harms no answer.
