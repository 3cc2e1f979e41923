# Large values through a gateway

**Problem.** Of all lone operations, a put of 1 MiB had lost most since c46f172: 34, 37, 38 ms at e5177182 against 25, 20, 21, in alternating runs on an idle 32-core machine.

**Profile.** The host encodes and authenticates seven copies, which took 9 ms of CPU time before it sent the first byte. All 7 MiB then pass through one connection and one goroutine of the gateway.
Each fragment was allocated in the bulk queues of the host and the gateway, and each batch again by its reader.

**Change.** Full fragments use pooled buffers, a reader reuses its buffer after a full batch, and a full batch leaves before the flush. The three were measured only together, with at most 0.2 stolen cores.

| ms | Before | After |
|---|---|---|
| Put of 1 MiB, Go client | 40.5, 33.8, 40.2 | 31.5, 32.1, 34.1 |
| The same, CLI | 96, 80, 104 | 81, 82, 91 |
| The same, agent | 52, 43, 54 | 38, 41, 44 |
| Get of 1 MiB, Go client | 7.9, 6.6, 8.1 | 7.1, 6.8, 7.7 |
| Import of 32 such values | 1,385, 1,256, 1,438 | 1,172, 1,169, 1,266 |

The median put is a fifth faster, but the ranges overlap, and it remains slower than at c46f172.

**Not tried.** The host could send one copy with seven tags, which the gateway would repeat. That removes the cause, but changes the channel protocol.

**The CLI.** Each command takes about 5 ms longer than at c46f172, and so does `heptad version`. The binary has grown from 43 to 83 MB. One trace blamed a package's initialization;
the minimum of nine traces showed none above 0.9 ms. Nothing was changed.
