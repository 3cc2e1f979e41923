# Many hosts with large writes

128 hosts of one identity each kept four puts of 1 MiB outstanding for 8 s. Between 1 and 40 were answered, although hundreds executed.

The guess was that each replica refuses another subset, so that no write collects q replies. That is true: `TestWritesBeyondQuotaAreCompletedWithoutResends`
reproduces it in the simulator. But fixing it left as few as 6 answers. The second cause was the flood's new namespace, which had no data key. All 512 puts carried
an install, one won, and the other 511 were ordered, rejected as stale and sent again. The same happens after every revocation that makes a key stale.

## A write beyond its quota

| Option | Verdict |
|---|---|
| Refuse it, and delay reading its connection | The old design. Refused bytes are sent again, and compete with the others again |
| Refuse it, but keep its digest and reply if it executes | Not built. The host still resends what the primary refused |
| The host announces a digest and waits for credit | Not built. It needs a new message, and a round trip or a wasted first copy per large write |
| **Block it**: keep it, and read nothing more from its connection | Chosen. TCP slows the host, and no byte travels twice |

A blocked write is answered as soon as it executes, so the replicas need not admit the same subset. Its cost is one message per connection, which a reader could
already hold, and the host's reads wait behind it, as they did behind the delay. The quota now counts cost and not bytes, and is small enough for the request queue to take all of it:
transactions of many small keys cost several times their size, and that queue refused them.

A host signed a copy of an unanswered frame after 2 s. It now waits 8 s for an expensive one that a quorum holds. Doing so for all frames failed
`TestViewChangeFetchesFullWindowOnSlowNetwork`, which fills its window with those copies.

**Safety.** No rule of authentication or acceptance changes. A blocked write is admitted again before it is queued, so a revocation in between applies
(`TestBlockedWriteResumesItsConnectionHoweverItEnds`). An operator's small revocation is never blocked.

## A stale data key

One write per host installs the key, and the others wait up to 250 ms for it. A write with more than 8 KiB sends its install as a request of its own, and then reads the key
again, so S4 holds as before.

## Measurements

One 8-core VM, four replicas of one core, 2,200 other op/s. Puts answered in 8 s:

| | Before | Blocking | Also the install apart |
|---|---|---|---|
| 128 hosts, one identity | 1, 1 | 6, 130 | 85, 106, 89 |
| 128 hosts, 32 identities | 5, 3 | 8, 33 | 180, 192 |
| One host | | | 272, 181 |
| Others' put p50 beside the first row, ms | 26, 65 | 146, 97 | 373, 292, 437 |

**The others wait longer**, because the flood now uses the cores that it left idle. The primary spent as much time on receiving forwarded copies as on its clients,
and 22% of a replica's time went to clearing the growing buffers of large frames.

With fewer allocations for those frames, and with each company's share of the pipeline, which were measured only together, 128 hosts got 246, 265 and 172 answers, and
the others' put p50 was 60, 45 and 103 ms.
