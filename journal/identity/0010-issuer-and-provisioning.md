# The issuer's protocol, and provisioning without a dealer

## Problem

A host runs about 40 workloads, a company has thousands, and all of them enroll, renew and unwrap data keys at
one issuer. The issuer must also serve its replica while the cluster is down. At creation, no party may hold
another company's private key.

## Authenticating calls

| Option | Verdict |
|---|---|
| Mutual TLS per workload | Not built. One handshake and one socket per workload, and enrollment has no certificate yet |
| Bearer token per call | Not built. A second kind of credential to issue and revoke |
| Each call signs the TLS exporter value and its own bytes | Chosen. Any number of identities per connection, and a call is useless on another connection |

The first version had its own framing and TLS configuration. It was replaced by `internal/transport`, which
already had both.

A connection carries one call at a time and a caller has up to four. Lists of up to 128 entries take the place of
multiplexing. Every call can be repeated, so the caller retries once after a closed idle connection, and a full
issuer can evict a connection instead of refusing its own replica.

## Tokens

A token is an HMAC over its expiry, a nonce and the workload name, so creating one writes nothing. Spending one
stores the enrolled key in Pebble, with one sync per call, shared between concurrent calls. Storing the key rather
than a flag makes enrollment repeatable after a lost response. The HMAC secret is in the same database, so losing
the spent tokens invalidates every token instead of making them usable again.

`go test ./internal/issuer -bench Enrollment` gave 3,520, 3,140 and 3,032 workloads per second on one connection,
including token and key creation. The disk was in memory and the 32-core machine was running other tests.

## Genesis time

Genesis signing certificates must be valid at the genesis time, but companies create their keys on different days.

| Option | Verdict |
|---|---|
| Genesis certificates that last for weeks | Not built. A replica rotates by its certificate's expiry, so the first keys would stay for weeks |
| A second round in which all sign at an agreed time | Not built. One more exchange of files |
| Normal lifetime, backdated by 30 days; the genesis time is the earliest creation time | Chosen. The genesis record is a function of the public files alone, and an expired genesis key is replaced like any other after an outage (K4) |

## Value encryption

AES-GCM with random 96-bit nonces is limited to 2^32 messages per key, and writers cannot share a counter.
XChaCha20-Poly1305 has 192-bit nonces. The two were not timed against each other.

## Ports of local clusters

Probing for free ports races with other test processes, and a killed replica's ports look free. So an open cluster
listens on the last of each company's ten ports, and a search binds that port first. This needs no lock file and
ends with the process.

## Wrong guess

The TOML library does not name the field when a text unmarshaler rejects a number, as in `lifetime = 3600`. A test
found that. `Duration` now leaves the error to the field's range check.
