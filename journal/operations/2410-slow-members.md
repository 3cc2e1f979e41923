# Whose fault a slow request is

**Problem.** An operator on call saw slow requests and seven healthy members. No alert concerned latency, and nothing said which company to call.

| Option | Outcome |
|---|---|
| Time each member's votes | Not built. A replica drops the votes that arrive after a quorum without verifying them, so the slowest members would be the ones without samples |
| The command's own round trip to each member | It is one sample through one gateway, and shows no disk |
| **What the replicas already measure for their timeouts:** each peer's round trip above its minimum, and its stated disk latency | Chosen. It adds no message |

`status` takes the highest value that f+1 replicas report. A slow replica sees all its peers as slow, so f of those, or f liars, name nobody. A member can understate its own disk latency. Its slowness then shows only in the `votes` stage of writes.

**A wrong first version.** It exported the stated latency as it was. That decays by a third every 50 ms, so with syncs of 150 ms and two writes a second its median was 93 to 222 ms, and the alert kept restarting its five minutes. The reporting replica now keeps the peak of 2 s.

**Limit.** A round trip that stays longer for five minutes becomes the new minimum ([2408](../consensus/2408-a-slow-primary-caused-its-own-excuse.md)), and only the round trip's own metric shows it.
