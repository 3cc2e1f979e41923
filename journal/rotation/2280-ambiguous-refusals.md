# A refusal of the rotator's host caused endless repairs

**Problem.** MySQL answers 1045 both to a wrong password and to a `user@host` without an account. A rotator on such a host requested a repair, failed its own attempt, and another rotator completed it,
about every 40 s (`report-22`). PostgreSQL has the same ambiguity for `VALID UNTIL`, and Redis for a disabled user. Other refusals, such as a locked MySQL account, were not reported at all.

| Option | Result |
|---|---|
| Repair only after this process has once logged in | A rotator that starts after a database's restore would never repair |
| Repair without saving a request | The failed attempt leaves a pending password, which another rotator completes |
| Compare the stored hash | Needs a privilege on `authentication_string` that no administrator has today |
| A temporary account with the same hosts | Exact, but replicated DDL every 10 s while the refusal lasts |
| The administrator looks for the other causes (chosen) | Needs no new privilege. It cannot see a MySQL `REQUIRE` clause |

`RepairLimit` bounds what remains: a further repair needs an accepted login, and a delay that grows fourfold. A rotator that logs in no longer clears another's failure for 5 minutes, or the state would alternate every 10 s.

Two more misreadings: a pooled PostgreSQL connection outlived a move of the address, so a failed login now resets the pool (`report-24`).
An archiver's NULL `replay_lsn` counted as a lagging standby; a NULL `state` is what shows missing privileges (`report-26`).
