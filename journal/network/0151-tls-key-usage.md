# Ending a connection at its key's usage limit

## Problem

A review suspected that connections never update their TLS keys. That is so: Go 1.26's `crypto/tls` answers a KeyUpdate (`handleKeyUpdate` in `conn.go`), but never
starts one and has no call to do it. Its only limit is a panic at 2^64 records. RFC 8446, section 5.5, allows an AES-GCM key 2^24.5 full records, which is
362 GiB, for a margin of 2^-57. A peer link survives rotations on purpose. At 50 MB/s it passes the limit in about two hours.

The margin shrinks with the square of the data: about 2^-33 after a year at that rate. That is no practical attack, but it is outside the standard, so we count it as a fault.

## Options

| Option | Verdict |
|---|---|
| Send a KeyUpdate | Needs a fork of `crypto/tls`, or access to its private fields |
| ChaCha20-Poly1305, which has no such limit | `crypto/tls` does not let a program choose TLS 1.3 cipher suites |
| Dial again at each rotation | A rotation must cause no handshake |
| Open a successor, then switch without loss | A second way to replace each of four kinds of connection, used a few times a day |
| Close the connection at the limit | Chosen. Every user of a connection already handles its loss |

The count is of ciphertext bytes, in each direction. The bound is on cipher blocks, not records; a short record uses at most 1.4 times its
share of blocks, hence 2^38 bytes and not 2^38.5. Each end draws its limit between 2^37 and 2^38. Otherwise a primary, which sends the same blocks to all, would lose its
six links together. The loss of one link leaves a quorum, and it is dialed again after 5 ms. The latency at that moment was not measured.
