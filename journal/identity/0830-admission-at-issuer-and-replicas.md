# Admission at the issuer and at the replicas' accept path

## Problem

`scale-1` and `scale-2`: 6,000 correct hosts collapsed their issuer, which kept its replica from starting, and a burst of logins collapsed too.
Both servers spent their time on handshakes that were then evicted or abandoned, and clients repeated slow calls on new connections.

## Decision

- One admission queue (`base/admission`) orders handshakes, call starts and cluster reads. A handshake waits after its ClientHello is parsed and before the key
  exchange, and is dropped if its client has left. Once a waiter is a second old, the newest goes first, except on every eighth turn.
- A holder of a slot yields once. Without that, work on one core never contends for a slot, and the backlog forms in the Go scheduler.
- The replica puts a single-use ticket, signed by its enrollment key, in its ClientHello, and bypasses the queues and the eviction.
- The issuer tells a caller that it waits: one byte before the handshake, and a notice per second during a call. Only silence causes a repetition.
- A host's retries to its issuers share one jittered budget (`base/retry`).
- A full replica evicts connections that have had their answer first, and protects the others for up to 4 s. Silent dialers still leave 1,024 accepts a second.

## Measurements

The scripts need 11 cores. On 5, `scale-1`'s generator had one core and was the bottleneck, so the halt did not show. These runs therefore put all eight servers on one core
and the generators on four, with timeouts of 60 s. Each figure is one run on a shared machine.

| Build | First write after the restart | Failed gets of 6,000 | Failed logins of 6,000 | Last login |
|---|---|---|---|---|
| Before | 28.6 s | 5,961 | 4,700 | timeout |
| Queue, ticket, pending notices, budget, eviction order | 29.5 s | 5,678 | 0 | 56.5 s |
| Also the queue notice, the oldest waiter's turn, and 1 s in place of 500 ms | 6.5 s | 0 | 0 | 37.1 s |

In the last run the issuer served exactly 6,000 logins, and a replica 6,016 handshakes. The changes within a row were not measured apart.

With the scripts' own layout on 11 cores, one run each: the first write came 0.1 s after the restart and all gets ended within 5.8 s, and all 6,000 logins ended within 8.1 s.

## What failed

- I expected a repeated connection to be harmless once it is dropped before the key exchange. An issuer with a fifth of a core could not even accept 1,500 a second, so the
  kernel's backlog filled and the replica's dials timed out. Clients have to stop repeating, and need a signal for that: a longer backoff alone would slow the recovery from a lost connection.
- Pure newest-first starved closed-loop callers: with 64 at a time, the slowest took 29 s against 1 s before. With the oldest waiter's turn and the longer delay it took 1.2 s.
  If every caller has the same short timeout, that turn can waste an eighth of the capacity.

## Not chosen

A second listener for the replica would also separate the kernel's backlog. It needs a new address in every deployment's configuration and firewall, so it cannot be the default.
A connection rate above what the issuer can accept, as from clients that ignore the notices, can therefore still delay the replica's new connections.
