# An event loop for the request path

The servers woke a goroutine for nearly every packet, which cost more than all cryptography. The budget for I/O was 30 µs per read at a gateway, and 3 µs at a replica.

## Method

`BenchmarkFanOut` has three processes: the hosts, a gateway that sends each request on seven links, and a member that holds their other ends. It does nothing but I/O.
All ran on four cores of a virtual machine (AMD EPYC), on loopback, where a sender also pays for the receiver's TCP input and wakeup.

Each case ran three times for 2 s. In most runs the hypervisor took 26 to 68% of the cores, which turns every variant into large batches and hides the differences.
The tables have the runs with at most 8%: one or two per case. The others had a median delay of up to 2.4 s, and gateway times from 32 to 131 µs at the open-loop loads.

## What each choice gains

1,430 hosts at 10,000 requests a second:

| Variant | Gateway, µs | Member, µs | Gateway's turns per second | p50, ms |
|---|---|---|---|---|
| Tick of 1 ms | 38, 37 | 1.9, 1.8 | 940, 900 | 2.1, 2.2 |
| No tick | 78, 61 | 7.6, 4.6 | 14,900, 5,300 | 0.4, 1.6 |
| Tick of 0.5 ms | 46, 44 | 3.1, 2.6 | 1,800, 1,400 | 1.2, 2.0 |
| Tick of 2 ms | 31 | 1.3 | 480 | 3.7 |
| Tick of 1 ms, goroutines instead of `epoll` | 94 | 4.9 | 880 | 3.6 |
| Tick of 1 ms, 1,536 hosts at 27,000 a second | 22, 22 | 0.7, 0.7 | 660, 940 | 4.7, 2.3 |

So the gateway misses its budget at a tick of 1 ms, and about meets it at 2 ms. In a profile, 62% of its time was system calls, half of that the receivers' TCP input, and 11% AES-GCM.

## When to tick

| Closed-loop hosts | The rule | Never | Always |
|---|---|---|---|
| 1: requests a second; p50 | 4,080; 0.24 ms | 4,020; 0.25 ms | 450; 2.1 ms |
| 16 | 38,000; 0.41 ms | 37,800; 0.41 ms | 7,200; 2.1 ms |

A threshold on the rate cannot work: 16 closed-loop hosts send nearly four times as much as the fleet that needs the tick. Nor can the size of a batch, which is 10 to 16 in both cases.
What differs is the gap between one connection's messages: 140 ms in a fleet, and 0.4 ms in a closed loop. So the loop counts only messages after a silence of 16 ticks, and ticks above one of those per tick.

A link's messages are dense, so a member behind local gateways never ticks. It needs no tick: the gateways' batches bound its wakeups, and it stays within its budget.
A link with a round trip of 16 ticks counts as sparse, because no caller behind it can lose much.

## Other decisions

- **No poller library.** [173](../request-path/0173-poller-and-relay-batches.md) found that gnet, netpoll and nbio each own their loop, and that nbio's TLS is a fork. A tick needs one poll without blocking, and a wait that ignores the sockets. They were not examined or measured again.
- **Two `epoll` instances.** The runtime's poller wakes a thread for every event of a descriptor that it holds, even if no goroutine waits. So it holds only an outer instance, in which the sockets' instance is armed for one event while the loop is idle.
- **Edge triggering** needs no system call to pause a connection or to wait for space. A short read shows that the socket is empty, except after a hang-up, which may share its event with the last data.
- **The fallback replaces only the bottom layer.** Two goroutines move ciphertext, and everything above them is the same code. That also lets `testing/synctest` run a loop in virtual time.
- **`crypto/tls` allocates 24 bytes** whenever it reads its socket, also in the call that finds nothing: 4 allocations per echo. Tracking the record boundaries outside it would save half, and only a record layer of our own the rest. Neither was built.
- **An idle connection takes 9.1 KB**, not the intended 8. `crypto/tls` keeps 3.5 KB of handshake buffers, and 3.4 KB of ciphers and other state. After a record of 16 KiB its input buffer stays that large.

## A crash in the race detector

A test of the fallback crashed with SIGSEGV. In a `synctest` bubble, Go 1.26 runs every timer with one race context, and presumably several threads ran expired timer channels at once.
The crash ended when the test and the fallback stopped selecting on `time.After` with a duration that can be zero.
