# Signature verification: single, expanded and in batches

## Problem

A replica verifies one client signature per write and about eight votes per block, and a client five signatures per write. At 20,000
writes a second, request signatures were 27% of a replica's CPU time, its largest cost, and they ran on the goroutine of the client's
connection, ahead of that host's reads.

## Measurements

curve25519-voi on one core of a busy 32-core AMD EPYC virtual machine, one run each. Signing takes 14 µs.

| Method | µs per signature | Garbage per signature |
|---|---|---|
| Single | 38 | None |
| Single, expanded key | 29 | None |
| Batch of 2 / 5 / 16 / 64 | 40 / 32 / 28 / 29 | 3.5 to 4.2 KB |
| Batch of 2 / 5 / 16, expanded keys | 35 / 28 / 22 | 2.1 to 2.9 KB |
| Batch of 256 | 23 | 0.6 KB |

## Decision

- **Votes and replies: single, with expanded keys.** A quorum is five signatures, and a batch of five saves 1 µs each over that. It would
  also delay every check until the last vote has arrived. Writes of one host that share a block share the result of one check.
- **Requests: batches of 8 to 128**, formed from whatever waits, with an equal share per company. At 20,000 writes a second a signature cost
  31 µs, against 55 µs at 3,000, where batches do not form and the caches are cold. One wrong signature makes its batch cost 1.7 times a
  series of single checks.
- The coefficients of a batch come from a hash of its input, so the simulator stays deterministic.

## Wrong guesses

- That batches would halve the cost, as they do on the reference machine (25 to 14 µs). Decompressing the key and R is 30% of a batch, and
  does not shrink with it.
- That clients' keys were worth expanding. 40,000 sessions would need 60 MB of tables, each used once in 13 s.

## The limit

Three cores verify at most 130,000 requests a second and do nothing else. Letting only five of seven replicas verify each request would be
safe, but the primary has to verify all of them.
