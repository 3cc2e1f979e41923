# Rotating all keys under load

Single runs on one shared 32-core virtual machine: seven replicas of 3 cores, 1,000 hosts, 10 reads to 1 write, and 30,000 to 100,000 keys.
Commits are named by their subject lines. The target is no handshake, no error and no operation over 100 ms.

## Causes

At 15,000 op/s, the first rotation of all seven keys took read p99 from 11 to 646 ms.

1. **Bindings, all at once.** Each of 7,000 connections got a new binding with its next reply, and requests waited while the client verified a chain
   (two signatures) and the binding. With the issuer cached that is still 250 µs under load, or 1.7 s of the generator's CPU. Real hosts would each do only seven.
2. **Every epoch ended relaying.** A member refused a ticket until it had sent the epoch record on the client's own connection, so reads went
   direct, at five times the messages. The relay's rewrite removed that: the record of the relay serves for all members.
3. **Idle CPU.** In one slow rotation the generator lagged by 224 ms at 6.8 of 9 cores, while the replicas' load fell. Its resident size grew by
   200 MB a second, because the pages that it had touched in advance were not those in use. The stall vanished in the first run after that was fixed. The
   likely mechanism, not proven, is that 7,000 goroutines grew their stacks for the signature code and took page faults under the allocator's locks.

## Options

| Option | Outcome |
|---|---|
| Cache each member's verified issuer | "Cache verified chains on each link, and each member's verified issuer": a new chain takes 91 µs instead of 200, a known one 2 µs. The caches belong to a link, so simulated hosts share none |
| Check the leaf with curve25519-voi | Not built: 32 µs instead of 47, but execution uses the same code, and a verdict must not depend on the cache |
| One Merkle root over all exporter values | Not built: it saves the replica's 25 ms, and none of the clients' work |
| Bind the standby key in advance | Not built: a rotation replaces both keys (M5) |
| Accept a new key without its chain | Not built: it weakens K3 and leaves a third of the burst |
| **Bind with the new key before installing it** | "Bind client connections with new keys before using them" |

The replica holds its new keys for 1 ms per connection, at most 2 s, and meanwhile sends each connection a `next_binding`. Renewed channel keys
take the same path. After a revocation, an expiry or a recovery it does not wait; that concerns one member, and reads have six others.

Safety: an announced binding is a valid K3 binding, checked like any other, and R3 still needs an unexpired binding to the epoch's active key.
Whoever holds both keys could always alternate between them. The first version kept the last two bindings of any kind, and two tests of R3
failed, because a replica that had bound with a wrong key still counted through its earlier binding. Now an ordinary binding replaces both.

## Results

33,000 op/s, 10,000 sessions; two rotations of all seven keys and one revocation of the primary's key.

| Code | Read p99 in the second of each rotation | Late operations | Errors, handshakes |
|---|---|---|---|
| Chain cache and the new relay | 457 and 183 ms | 52,816 | 0, 0 |
| With announced bindings and the replica's heap policy | 246 and 24 ms | 31,561 | 0, 0 |
| With the generator's pages fixed, and other unrelated commits | 8 and 8 ms | 0 | 0, 0 |

In the last two runs the revocation was applied in 21 and 9 ms. A requested rotation now takes 1.1 s instead of a few blocks.

`rotation-storm`, shortened to 13 s and 50,000 keys, with 40,000 sessions, five rotations and the forging proxy: no error, no violation, no view change and
99.04% on time. The late operations followed the proxy's start and one of the five rotations. It was not run with 2,000,000 keys.

With 100,000 sessions, one rotation of all seven keys had no late operation (read p99 12 ms). A revocation was applied in 10 ms, but two reads of that
second were late; their cause was not found.
