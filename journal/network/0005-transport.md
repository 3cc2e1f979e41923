# Transport

## Problem

A read goes to five replicas, each of which holds 1,000 to 15,000 connections. A TLS request and reply costs more in system calls and
goroutine wake-ups than in cryptography. Three kinds of goroutine send on one connection: its reader, the goroutine for write replies,
and the one for held reads. None of them, and never the node loop, may wait for a slow receiver.

## Sending

| Option | Outcome |
|---|---|
| Blocking `tls.Conn.Write` under a mutex | Not built: one stalled client would stop everybody's write replies |
| A writer goroutine for every write | Measured below |
| A write deadline of zero, to fail instead of blocking | Not built: `crypto/tls` documents that a timed-out write corrupts the connection |
| Buffer the records beneath `crypto/tls`, try one non-blocking `write`, leave the rest to a temporary goroutine | Chosen |

`go test -bench RoundTrip -cpu 3 ./internal/transport`: 100-byte echo on loopback, both ends in one process, three alternating runs on a
32-core machine that other builds were using.

| Variant | Round trip, µs | Per request, µs |
|---|---|---|
| A writer goroutine, started for each write | 65, 82, 70 | the same |
| Direct non-blocking write | 18, 21, 20 | the same |
| Direct, 16 requests per write | 28, 32, 29 | 1.8 to 2.0 |

The first row also sets a write deadline each time, so it overstates what a resident writer goroutine would cost; that was not measured.

Replies coalesce without a timer: they are queued, and flushed when the reader is about to call `read` on the socket. Testing whether a
`bufio.Reader` is empty would not do, because `crypto/tls` hides the records that it has buffered.

## Memory

Send buffers come from a pool and return to it after each write. Both ends of an idle connection together, with one reader's stack and
the test's certificate, hold 29 KB (`-bench Idle`). A frame's buffer starts at 8 KiB and grows eightfold as bytes arrive.

## Votes behind bulk data

A second connection per peer would double the handshakes and bindings, and K3 would have two lapses to track. Instead bulk messages
are cut into 64 KiB fragments that other frames overtake. `TCP_NOTSENT_LOWAT` keeps the backlog in user space, where that is possible.
Log responses are verified on a second goroutine, so that votes do not wait for their signatures either.

## Half-open connections

TCP doubles its retransmission delay, so after a long partition an old connection can stay silent for long. `TCP_USER_TIMEOUT` sees
only the first hop of a proxied link and exists only on Linux. Keepalive frames in both directions cover both cases. A dial is
abandoned after one second, when the kernel would resend its SYN, so the time to reconnect does not depend on the partition's length.
The price is a reconnect after any pause of a process that exceeds 1.5 s.

## Held reads

The first version retried all held reads on one goroutine. That was wrong: one client could hold thousands of 4 MiB queries for the next
sequence number, and everybody's second round (R5) would wait behind them. Now a connection has its own goroutine while it holds reads,
under the same backpressure as its other replies.
