# The agent against Vault, and the slowest features

## Reads through the agent

The agent served 4.4 times Vault's reads, against a goal of 5, and its rate did not grow with its cores
([50-peer-targets.md](../testing/0050-peer-targets.md)). The guess was a serial section in the agent.

There is none in its HTTP, token or JSON code. `perf` put all of that code at 12% of the process, and no part of it above 3%: the token
check takes 0.3%, the envelope and metadata 2.7%, and the request's timeout 1.9%. `net/http` takes about 31%, half of it in socket
calls. So the agent's code was left alone. With 128 outstanding reads the rate is 128 divided by the latency, and it rose as the client's
read path became shorter:

| State of the client and replicas | Reads/s | Agent CPU per read | Cores of agent and generator |
|---|---|---|---|
| Before (median of three, recorded earlier) | 19,292 | | |
| The generator's heap is touched in advance | 31,086 | 153 µs | 7.7 of 11 |
| "Batch a busy link's requests into one write", and other changes of the transport | 33,538 | 138 µs | 7.5 of 11 |
| "Let the relay choose, hedge and align the members of a read" | 43,762 | 98 µs | 7.5 of 9 |

Each row is one run of the main branch at that time, so it includes other changes. The second row had no change to the agent or the read
path, which suggests that the generator had been the limit; that was not isolated. In the third row one goroutine received all relayed
answers and checked their MACs, and was busy for 55% of the time. In the last, callers check them and it is busy for 22%.

Three alternating runs of each at "Correct a share in the journal": the agent 44,420, 40,260 and 39,078 reads/s; Vault 5,679, 5,587 and
6,533. The ratio of the medians is 7.1. Vault is limited to its active node's 3 cores, so per core the ratio is only about 2.5.

## The first `heptad sync`

10,000 new files on ext4 without a journal, eight writers, on a busy machine. A test program compared the options, one run each:

| Variant | Create | Make durable | Rename | Total |
|---|---|---|---|---|
| fsync each file as it is written | 5.2 s | | 0.8 s | 6.1 s |
| Write all, then one `syncfs` | 0.4 s | 3.2 s | 0.9 s | 4.6 s |
| The same with one writer, directly afterwards | 0.6 s | 0.3 s | 0.5 s | 1.3 s |
| Write all and start their writeback, then fsync each | 0.6 s | 0.4 s | 0.8 s | 1.7 s |

`syncfs` also waits for every other process's dirty pages, which probably explains its two results, and it exists only on Linux. The last
variant was chosen, in batches of 64 so that few files are open. Each file is still synced before its rename.

`BenchmarkFirstUpdate`, alternating: before, 7.8 and 7.1 s; batches alone, 2.7 and 2.6 s; with `sync_file_range`, 2.3 s. The rest is in
the kernel, where creating and renaming a file lock its directory.

## Other gaps

| Feature | Finding | Result |
|---|---|---|
| A list of 1,000,000 names | 4.7 s with the new state store, which read each value with its own system call | 1.7 to 2.4 s after "Read the neighboring values of a scan together" and a cheaper decoding of key records |
| Export of 32 MiB as `.env` | 0.99 s: the output was reallocated as it grew, and escaped byte by byte | 0.56 s |
| A cold `kv get` | 24 to 30 ms. In `heptad version`, package initialization is 40% of the CPU time, and no package exceeds 5% | Left alone |
