# The real request path in the simulator

## Problem

The simulator had its own client and server, which shared only `internal/quorum` with the product. The default read, through a relay, was not
simulated at all, and four checks in the client's connection code could be removed without a failing test. Once the decisions had moved into
`clientcore`, `frontend` and `relay`, which have no I/O, the simulator could drive them in place of its own copies.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Faults on a client connection | An ordered stream: loss and delay stall it, and it can be reset | Independent loss and duplication, as for peers. A host never resends on a live connection, so that would test a network that TCP does not give |
| Where a liar acts | On the encoded output of its correct front end, when the socket is flushed | When a message is queued: the front end then holds the connection's mutex, which the liar needs to evaluate a read. The first run deadlocked |
| How the model learns of an attempt | It decodes what a host sends. Each write has a unique deadline, which identifies it | An accessor for the write's random ID: product code that only the simulator would use |
| What `BlockClients` does | The handshake succeeds, then nothing passes, relayed frames included | A refused connection. A host sends nothing without q connections, so the scripts in which a stale minority answers would pass without one answer |
| A Byzantine host's writes | The model knows only those with valid signatures, and forbids their success | Executing them in the model, which would need access rules |

## Results

| 60 seeds, on a busy machine | CPU | Writes | Reads |
|---|---|---|---|
| Own client and server | 22.1 s | 4,302 | 6,332 |
| Real code | 29.3 s | 7,127 | 12,430 |

The workload now starts groups of up to four operations, so that frames form. The profile is flat: bindings take 5%, and all of a host's message handling 10%.

The first 2,182 seeds found one fault, in liveness. A stall had raised a host's timeout to 2 s, and so a frame's lifetime to 9 s. The correct members refused
a direct frame while they restarted, a round never asks a failed member again, and the frame then held its lane's window while it waited for a silent
liar. Such a frame is now retried once it is late and a second old (`TestReadThatAwaitsLiarAsksFailedMemberAgain`).

## Scripts that had to change

- One host keeps four frames of writes in flight, so scripts that need an open-loop load use `PutFromIdleClient`.
- Three scripts had passed by the luck of their timing: one waited a fixed time for the issuer, one expected V4 before V5, and one counted idle votes.
  The last showed that a status which crosses an empty block makes a replica resend votes that are 1 ms old: 13 PREPAREs for 10 blocks.
- `TestV4AllowsTimeToTransferFullBlocks` still writes from one host. From ten hosts, backups suspected the correct primary under V5. The likely cause
  is that replicas then receive the writes in different orders; it was not confirmed.
