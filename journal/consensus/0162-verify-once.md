# A backup's channel stands in for a request's signature

## Problem

With 1,000 hosts a frame holds one write, so batches of signatures do not form. Request signatures took 11% of a backup's profile at 10 reads to 1 write
in overload, 7% below it, and 13 to 16% with writes alone. Every backup also parsed and hashed each request twice, at admission and in the proposal: 5% at saturation.

## Design

One cache holds the requests that a replica has admitted. A proposal that holds the same bytes reuses the parsed request and verifies nothing. A backup
admits a single transaction unverified if its connection has an open session of the signer's certificate (W6). The primary verifies everything.

## Safety argument

1. **Only the signer's writes execute.** A correct replica prepares a child only if it has authenticated each request itself. A tip or a committed block
   descends from blocks that q replicas prepared, so the first correct replica to prepare each did so as a child. Authentication by channel means that the holder of a host key
   that the signer's key has signed sent these very bytes. That holder could already read as the signer. The session's certificate equals the one that has just been
   admitted, in key, chain and expiry, so a lapsed session authenticates nothing. Execution checks admission again (W2).
2. **A client alone deposes nobody** (PBFT's "big MAC" attack). A replica verifies before it proposes or forwards, and only a forwarded request is timed (V5).
3. **A client and a lying primary halt nobody.** They can have some backups prepare a block that others cannot authenticate. Those others hold proof that the primary
   is faulty, and suspect it. They keep the body, so they commit the block if a quorum does, and prepare it if it becomes a tip. Catch-up and replay never verified requests.
4. **The core's goroutine stays free.** It verifies about 128 signatures at a time at most, and each stops deferrals for 2 ms. A client can thereby bring back the old cost, but no more.

What is lost: with a lying primary, a client can save its own write under an invalid signature. Its receipt file then does not verify.

The plan was to let a backup prepare such a block after f+1 PREPAREs. That is not needed, since the primary is proved faulty, and without it q-f correct replicas
authenticate each request instead of one.

| Mutant | Killed by `TestW6...` |
|---|---|
| Any connection authenticates any signer | `ChannelAuthenticatesOnlyItsOwnSessions` |
| A request enters the cache before it is authenticated | The same |
| A backup prepares a block with an invalid signature | The same |
| A backup discards such a block | `BlockThatOnlySomeBackupsCanAuthenticateHaltsNobody` |
| No verification before forwarding | `InvalidSignatureRaisesNoSuspicion` |
| No verification before proposing | `NewPrimaryProposesNoInvalidSignature` |

The simulator's Byzantine host also sends such writes at random, and lying primaries order them.

## Measurements

Three 8-core virtual machines of unequal speed, each with four replicas of one core, the generator and 20,000 keys; 8 s runs, old and new alternately. Replicas
were 65 to 100% busy in every run, so latencies are mostly queueing. Seven replicas of three cores were not measured.

| Share of a backup's profile, three machines merged | Before | After |
|---|---|---|
| 1,000 hosts, 1,500 writes/s: request signatures | 13.9% | 0.4% |
| 16 hosts, 25,000 writes/s: request signatures | 11.7% | 4.9% |
| The same: decoding proposals, which the cache alone saves, with the signatures of requests that arrive late | 6.9% | 2.4% |

| One run per machine | Before | After |
|---|---|---|
| 1,000 hosts, 1,500 writes/s: mean µs of a replica per write | 579, 474, 463 | 541, 481, 438 |
| 16 hosts, 25,000 writes/s: the same | 39.4, 34.8, 36.4 | 38.3, 36.1, 35.2 |
| Two runs per machine, 1,000 hosts, 7,700 op/s at 10 : 1: µs per operation | 117, 116; 94, 107; 112, 112 | 115, 116; 98, 96; 112, 113 |
| The same: write p99 in ms | 235, 62; 24, 51; 66, 39 | 51, 47; 17, 20; 52, 36 |

The gain in total CPU time is 0 to 4%, within the noise, and far less than the profile's share. Verifying votes rose from 9.5% to 14% of a backup's profile, so the freed
time probably goes into more and smaller blocks. The primary gains nothing, and it is the busiest replica.

## Failures

- A throwaway patch without any request signatures, at 11,000 op/s, gained 1, 5 and 2% in CPU time per operation, one run per machine. The change rests on the profile instead.
- The first version stopped deferrals for a whole second after each late verification. On a busy machine that left 5.7% of a backup's profile in request signatures.
- Frames are still verified by every replica. Their host key is also proved by the channel, so the same rule could save the remaining 4.9%, at backups only.
