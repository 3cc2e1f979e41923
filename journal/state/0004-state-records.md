# State records

## Problem

The state machine must serve 33,000 reads/s, load 2M keys at over 50,000 keys/s, and give every answer a last
change (R4) that is unambiguous and yet equal across replicas a few blocks apart. A Pebble lookup costs about ten
times as much as all other work of a read, so the layout is mostly about lookups and records per key.
`docs/guide/data-model.md` describes the result. Options marked "not built" were judged by counting, not measured.

## Decisions

**Where the value is.**

| Option | Lookups per get | Records per new key | Drawback |
|---|---|---|---|
| All versions in one record (not built) | 1 | 1 | Every get and put handles 10 values |
| Metadata and value always apart (not built) | 2 | 2 | Doubles the cost of reads and loading |
| Current version inline up to 2 KiB (chosen) | 1 | 1 | An overwrite writes the old small value once more |

**Staleness after a revocation (S4).** Rewriting every namespace that a revoked identity could read is unbounded
work, and a fingerprint does not say which ID it belongs to. Each company instead counts its revocations, and a
namespace stores the sum over its recipients. A difference means stale, and adds to the access version. The price is
that any revocation by a recipient rotates the data key, even if that identity had no grant.

**The access cache.** Namespaces, revocations and signing keys are decoded once, into a cache that belongs to a
range of sequence numbers. Any write to such a record starts a new, empty cache, and a read of an older state
bypasses it. Per-entry versions (not built) would keep more after a change, but need care at every rollback and
restore. The data key check that precedes each write makes no store lookup.

**Version numbers after a purge.** A compare-and-swap from before a purge must fail, and it names only a version.
Permanent tombstones grow without bound. One floor per namespace would start every new key at an arbitrary number.
So removing a tombstone raises the floor of one of 65,536 hash buckets, which also holds the last change of absent
keys.

**Expiry.** Timers alone would leave a value readable while a backlog drains. Checks at read time alone would give
a watcher no event. Both are used: reads compare with log time, and timers produce the event.

**Lists.** R4 names the last write in the range, with which a list over a hot key would never match in one round.
A list shows only presence, so its last change is the last change of presence. Likewise an allowed reader's last
change ignores grants to others.

**Repairs of wraps.** S3 lets any recipient repair a wrap, and replicas cannot check one. With replacement, one
grantee could overwrite every copy of a data key, the recovery copy included. Repairs are therefore kept beside the
original.

**Outcomes.** An index entry per outcome would double the records of a write. One timer per block lists them all.

## Checks

The model test asserts after every block that no (result, last change) pair recurs after another, for nine queries
and two readers. To see whether it can fail, six lines were removed one at a time: the bucket's last change, the
namespace's last tombstone removal, a list's presence change, the withdrawal and the unblock sequence numbers, and
the version floor. Each was found, after 0 to 36 passing cases.

## Measurements

`go test ./internal/state -run x -bench .`, on Pebble with 550-byte values in scattered key order. 32-core AMD EPYC
with a load average of 30 to 115 from other work, so these are noisy and probably pessimistic.

| Reads, 200,000 keys, uniform | Two runs, µs |
|---|---|
| Store lookup alone | 10.8, 10.3 |
| Get | 13.0, 13.6 |
| Get after the reader's company revoked someone | 12.1, 14.1 |
| Data key status | 0.8, 1.0 |
| List page of 1,000 names | 1,610, 1,540 |

The first version looked up the hash bucket for every new key, on the guess that a miss is nearly free. It was 22%
of execution in the profile. A flag in the cached namespace record now skips it until a tombstone has been removed.

| Loading, per put | Execution, µs | Checkpoints (another goroutine), µs |
|---|---|---|
| 300,000 keys without the flag, alternating with the next row | 19.5, 17.4, 17.4 | 13.6, 13.3, 16.0 |
| 300,000 keys with the flag | 13.6, 15.2, 15.7 | 12.4, 15.5, 14.5 |
| 2M keys, load average 115 | 23.3 | 20.1 |
| 2M keys, load average 83, with a later version of the store | 19.8 | 16.1 |
| The same, concurrently, with bloom filters for level 6 | 15.6 | 16.4 |

So 2M keys executed at 43,000 and 50,600 keys/s: at the target, with no margin shown. Half of that time is the
lookup that finds the key absent. Pebble's `Get` skips the bloom filters of level 6 (`file_cache.go` in v2.1.7), and
an iterator with `UseL6Filters` does not. Using one for every `Get` gave the last row, but hits took 10.0 to 13.0 µs
against 9.2 to 13.8, and single puts 46.7 µs against 43.7, so it was not adopted. Using it only for the lookups of
execution has not been tried.

A request with one put to an existing key executed in 39 to 44 µs. It makes three lookups: signer, outcome and key.

## Open

- A first grant needs a wrap of every data key version, because nothing counts which versions still encrypt a value.
- A change to a grant rewrites the whole namespace record. Blocks full of such changes to a namespace with 1,024
  grants will be slow (not measured), and no quota bounds them.
- Epoch records, signing keys and revocations are never removed.
