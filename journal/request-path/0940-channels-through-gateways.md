# Channels through gateways

## Problem

Every host keeps a TLS connection to every replica and sends too little to fill a packet. A read costs a host 14 system calls and the replicas 14 more, a replica
needs a descriptor for each host, and one lost packet between sites makes a request late. Gateways must merge that traffic without being trusted.

## Options

| Option | What a Byzantine gateway can try | Cost |
|---|---|---|
| A. Each message has its own MAC and may be lost, repeated or reordered. The gateway runs R5 | Replay an opening or an issuer check, drop a binding, an epoch record or a subscription, reorder changes of sessions, use up a frame's evaluations. Each needs a rule of its own | Rewrites most of `clientcore` and `frontend` |
| B. TLS records are tunnelled | Nothing but delay | The TLS state stays in memory (tens of KiB per host), and a stream cannot move to another gateway |
| C. A reliable, ordered stream of records with a MAC, which can be attached to another gateway | Nothing but delay | Both ends keep what is not acknowledged. The gateway must pass on all n replies, not q |

C was chosen on these arguments; A and B were not built. It gives the layers above what TLS gave them, apart from secrecy, so K3, K6 and R1 to R10 and their tests stay as they are.

## Design

**Channel.** A host runs TLS 1.3 with a replica through a gateway, and both keep only the exporter value. Host proofs and bindings sign that value as before. The
channel's public ID and its AES-256-GMAC key are domain-separated digests of it. A record has flags, a *number*, a *sequence*, an *acknowledgement*, an *echo*, a
fragment of at most 16 KiB, and a tag over all of them.

- The number counts the transmissions of one direction. With the direction it is the nonce, so a retransmission has a new one.
- The sequence orders fragments. A record without a fragment states the next sequence. Duplicates are ignored, and early fragments wait, within the window.
- The acknowledgement counts the fragments that the receiver has consumed. It frees the sender's copies and its window: 64 KiB until the channel has a session, then 2 MiB.
- The echo is the highest number received. A replica sends one within 50 ms. It counts only in a record behind which no fragment is missing.
- An *attachment* is a record with the channel's ID. If its number is the highest so far, the replica sends to the route on which it came, and repeats what is not acknowledged.
- A closing record ends the channel. A channel without a route ends after 10 s.

**Gateway.** It maps (host connection, member) to a route on its link to that member, and copies packets. It holds the replies to a request that went to all
members until q have come, or for 50 ms. It tells hosts which members it reaches. A link starts with the gateway's certificate and its signature on the link's exporter value.
A host counts as authenticated at the gateway once f+1 members state that its channel has a session, which costs no further signature and lets a login start without a certificate.

**Host** (replaced in 955). It has a preferred gateway and a standby. Each channel fails over by itself: without an echo for twice its round trip plus 100 ms, it attaches through the other gateway, and the
timeout doubles. No quorum logic is needed, so a gateway that blocks two correct members beside two prompt liars is bypassed too. While requests stall, the
standby rotates over the company's gateways and all members' embedded ones. An unauthenticated "unknown channel" or "unreachable" moves the channel to the other
gateway. If both say so, the host starts a new handshake with backoff, as after a TCP reset; reads and writes continue on the new channel.

## Review on paper

A model reviewer attacked the design above before it ran. It found no way to make a host accept false or stale data, and no leak. Its findings:

| Finding | Outcome |
|---|---|
| Withheld or repeated attachments each make the replica repeat a window | The number must be strictly higher, and repeated bytes are paced. A Byzantine host could do the same with 40 bytes per 2 MiB, which the review missed |
| Fragments of one byte evade a byte window; handshakes have no limit | Each fragment counts 128 bytes more; 4,096 channels without a session per link |
| One nonce buffer served both directions | All callers hold a mutex, but each direction now has its own |
| A stolen channel key yields `ErrRateLimited` | Wrong: that verdict counts only statements, which need a binding |
| Three stolen, unexpired channel keys and two liars yield `ErrNotAdmitted` | Holds, and held for a network attacker before: refusals need no binding |
| A gateway that releases held frames together causes authentic `RATE_LIMITED` refusals; attachments name no gateway | Both belong to G7, which is not built |
| A gateway that is slow from the start, passes only echoes, or impersonates a member without binding is never left | Left to the router's tests in the simulator |

Splitting a host's channels among two gateways would make both wait for a quorum that neither sees. A gateway therefore waits for all but f of the routes that it has.

## Long messages

The first version queued full fragments in one FIFO per link, and had no separate queue on a host's connection. The guess was that the windows bound the queue, so its order would not matter. A model
tester showed a congestion collapse in both places: a channel at the back saw no progress, moved, and sent its window again behind its own obsolete copy.
Now the routes take turns, and a route's fragments end with it. One run each, on a busy machine:

| Case | Direct connections | One FIFO | Turns |
|---|---|---|---|
| One put of 1 MiB, host link of 8 Mbit/s | 7.5 s | No result in 80 s | 8.4 s |
| The same at 2 Mbit/s | 30 s | No result in 80 s | 54 s, with 13.5 MB sent for 7.4 |
| 12 hosts repeat such puts for 40 s, site link of 100 Mbit/s | 72 puts | 35 puts, 10 timeouts, gateway of 1,456 MB | 69 puts, no error, 233 MB |
