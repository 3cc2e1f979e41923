# A step of all clocks

## Problem

Log time never went backward. After all clocks had been 5 minutes ahead for 10 s, every write was past its deadline for 260 s, and values
that were due within those 5 minutes stayed expired.

## Options

| Option | Why not |
|---|---|
| Keep log time from following a step for a while | A suspended machine's monotonic clock stands still too, so writes would fail for that while after each resume. It does nothing once the step has been believed |
| Let timers advance at most at twice the rate of log time | After an outage of a day, outcomes would pile up for half a day |
| Delay timers after every leap of log time | An ordinary outage would delay expiry notifications, and retain outcomes |
| **Chosen:** log time goes backward when it is more than the allowed skew ahead, and timers ignore a leap for 10 minutes if the primary saw its wall clock step against its monotonic one | |

Reads compare a value's expiry with log time, and only the timer makes it permanent. So the value is hidden during the step and returns after it.

## Safety

- A replayed request could execute again once its outcome was removed and its deadline lay ahead again. The state keeps the latest deadline of
  any removed outcome, and refuses requests up to it, whatever the log time.
- A backup accepts an earlier time only if its own clock is more than the skew behind the parent. A Byzantine primary cannot get such a parent
  accepted while the correct clocks agree.
- Backups cannot check `follows_clock_step`, and need not: it counts only on a leap above the skew, so without a fault a liar delays timers
  by at most twice the skew. After an outage it delays them by at most 10 minutes.

## Limits

If the clocks stay wrong for over 10 minutes, or the replicas start with wrong clocks, the timers fire. Values that expired then stay deleted,
and writes wait until their deadlines pass the removed ones. A write to a key during the step also makes the expiry of its current version permanent.
