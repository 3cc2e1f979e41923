# The read path

## Problem

Ten of eleven operations are reads. Each must reflect every saved write while two of seven replicas lie, and must
keep its latency while the primary is being replaced. A replica has about 1.5 cores for 33,000 operations per second.

## Options

| Option | For | Against | Status |
|---|---|---|---|
| Order reads like writes | No new rule | A signature, a log write and three phases per read; reads stall with the primary | Measured below, as a delete of an absent key |
| Quorum read with signed replies | An answer can be relayed and kept | Five signatures and five verifications per read. A stolen retired key could sign one, so direct channels are needed anyway (K6) | Not built |
| Leases: one replica answers | One message | The one replica may lie. Leases on a quorum make writes wait for a dead holder, and make safety depend on clocks | Not built |
| Relay: one replica collects the quorum | One packet for the client instead of five | Needs a MAC or signature from each replica, and a second hop. The relay can stall every read that it takes | Not built |
| **Quorum read on bound TLS channels** | No signature, log or primary | Five packets each way; replies can differ while a key changes | Chosen |

PBFT's read-only optimization orders a read when replies differ. Here the client asks again as of S, the q-th smallest
executed sequence number (R5), so a busy key never enters the log.

## Measurements

One caller in a closed loop against `heptad dev` (seven processes, loopback, 512-byte value), three runs each. The
32-core machine had a load average of 74 to 108 from other work, so times are several times those of a quiet machine
and only the ratios mean much. With one caller, every ordered operation pays for a whole block.

| Operation | p50, ms | p99, ms | Client CPU, ms | CPU of all replicas, ms | Client allocations |
|---|---|---|---|---|---|
| Quorum read | 0.50-0.64 | 4.0-5.2 | 0.60-0.65 | 1.2-1.4 | 30 (3.8 KB) |
| Quorum read, two replicas stopped by SIGSTOP | 0.54-0.60 | 4.7-5.5 | 0.57-0.62 | 1.0-1.1 | 30 |
| Quorum read of a key that four writers rewrite without pause | 1.8-2.0 | 11.2-12.1 | | | |
| Ordered operation | 7.4-8.8 | 17-18 | 1.8-1.9 | 29-31 | 122 |
| Put, with its data key check (S4) | 9.0-10.8 | 18-23 | 2.6-2.7 | 32-34 | 152 |

- Of the reads of the rewritten key, 37-42% took a second round. None failed.
- System calls and futexes were 53% of the client's CPU time in reads. No function of ours was above 1%.
- An idle `Client` with one session held 119 KiB of heap, 55 KiB of stack and seven goroutines.
- `go test ./client -bench Get` uses scripted replicas in one process. With two of them silent, 8 to 12 of about 7,000
  reads asked more than five replicas; with two forging, 29 to 73; with none faulty, 7 to 41, from scheduling delays.

## Decisions in the client

- **The caller's goroutine does the work.** It writes to the five sockets itself, and a connection's reader only appends
  the reply to a list. The fifth reply, or any failure, wakes the caller. Running the state machine on the readers was
  the first plan; it needs a lock around the machine, and signature checks for one write would delay a connection's reads.
- **Replies of both rounds count toward one quorum.** A member that has executed exactly S has already answered as of
  S. Any q matching replies include a correct member that had executed the last saved write, and both its latest state
  and its state at S include that write.
- **S comes from q reports of one epoch.** A single reply can name an invented epoch record in which a retired key is
  active. Only a quorum shows that a record is real.
- **Only replies for the current S count.** The first version kept each member's last reply. A property test with
  Byzantine members and random delivery found that a reply held for a higher S can arrive last and displace the right
  one, which cost the read a timeout.
- **A timeout does not repeat a request to a member that is merely slow**, because that would add load during overload.
  A read starts again from nothing after 1 s, then 2 s, then every 4 s.
- **One penalty for late, behind and wrong.** A client cannot tell a lagging replica from one that replays old state. The
  first penalty is 20 ms, so a correct replica that raced a write loses little.
- **Signatures on a write are verified after q replies match**, so exactly q are verified when nobody lies.

## Open

- Verifying a binding took 0.41 ms at the median on the loaded machine: four certificates and two signatures, even when
  only one of its keys changed. Each connection pays that at each rotation. It is small for one host, but 1,000 hosts
  in one process have 7,000 connections.
- The 2 ms floor of the first timeout widened 2% of reads on the loaded machine. No other value was tried.
- Nothing here was measured on a quiet machine or with wide-area delays.
