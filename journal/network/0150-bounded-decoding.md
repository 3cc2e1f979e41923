# One bound on the decoded size of a message

## Problem

Two bytes encode an empty sub-message, which takes 50 to 300 bytes as a Go struct. A review measured 4 GB in a replica that received
LogResponses whose requests had a million empty certificates, and 859 MiB in an agent that received status reports with four million empty members.
Limits on lengths existed everywhere. Limits on counts were checked after decoding, except in two hand-written scans (LogResponse, Transaction).

## Options

| Option | Verdict |
|---|---|
| A scan per message type | What we had. Each new repeated field is a new hole |
| A limit per repeated field, as a protobuf option | Limits multiply with depth, and a oneof field that is repeated on the wire has no place for one |
| A budget inside the generated decoder | One pass, but needs a fork of the generator |
| One scan, driven by descriptors, that adds up allocations | Chosen: `wire.DecodeBounded` |

Sizes come from the descriptors and constants, not from `unsafe.Sizeof`, because the verdict on a transaction is replicated. Adding a field to an
operation's message moves the boundary slightly, so it belongs to a new rules revision anyway.

The limit is min(256 KiB + 16 x length, 8 MiB + 2 x length). I wanted a multiple of 4, but a valid metadata entry of 5 bytes decodes to 80. The second
term is what protects against large messages. Its first version, 8 MiB + length, would by my arithmetic have refused the manifest of a state of a few hundred GB.
A peer message gets 256 KiB whatever its length. The limit counts final sizes: a growing slice also leaves garbage.

| Request, ns per decode, 3 runs on a loaded machine | Unbounded | Bounded |
|---|---|---|
| 256 B (no scan up to 1 KiB) | 13, 10, 9 | 16, 11, 10 |
| 4 KiB | 19, 20, 19 | 77, 83, 79 |
| A frame of 256 writes | 14,400, 14,400, 13,700 | 20,400, 17,200, 18,100 |

## What the first version got wrong

It scanned with `protowire`, which does not read bytes as the generated decoder does.

- The decoder accepts groups and tags with more than 32 bits. Refusing them would have made a committed block with such a field unreadable.
- The decoder finishes a packed list's last number in the following field and continues from there, so elements could hide in what the scan took for
  a string. The scan now refuses an unfinished number.

## Nested fields

A bound per message does not bound a LogResponse, which keeps all its request bodies decoded: a chain of empty certificates expands 12 times, within the limit.

- A body keeps at most five certificates, which is invalid exactly as a million are. So blocks under the original rules keep their results, and need no refusal.
- A request needs 96 bytes per write, less than any key, signature and session ID. With that the bodies take about 4 times the response (computed, not measured).
- A snapshot chunk is verified before its records are allocated.
- In the agent's JSON bodies only `data`, which stays encoded, may exceed 256 KiB.

## What remains

- A peer can mark a block as having the original rules, and so have one body at a time decoded without the limit: 24 MB of certificates, dropped at once.
  Verifying a LogResponse's certificate before its requests are decoded would remove this and the factor of 4, but needs the epoch outside the node's goroutine.
- A merge patch is decoded into maps at each of up to 32 levels. Only the 8 MiB of bodies per workload bounds that.
