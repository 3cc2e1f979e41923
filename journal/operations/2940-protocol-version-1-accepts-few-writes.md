# Under protocol version 1, a cluster accepts only what cannot wait for the switch

## Problem

The client and the rotator had code that made version 1 behave like version 2 where they could. Where they could not, a known issue said so. A review counted about 300 such lines, and 26 known issues that name version 1 or v0.4.0.
Execution under revision 3 must stay, because logs replay under it, and replicas of v0.4.0 and v0.5.0 commit such blocks during an upgrade.

## Where to refuse

| Option | Result |
|---|---|
| In execution or block validation | Changes frozen rules, and splits a mixed cluster |
| In the client, before every first write | One more quorum read for every process, although nearly all clusters have switched. Earlier clients would still write |
| In the node's admission | Covers all clients at no cost. The simulator could no longer commit revision 3 blocks, as a mixed cluster does |
| **Around the node's admission, in the replica's process** | Chosen. `state.CheckProtocolVersion` decides, and both request paths call it through `AdmitRequest` |

A forward has no admission check (V5), so an upgraded primary orders what an earlier replica has accepted. For it, that is a client that skips the primary.
With v0.4.0 on five replicas and this build on the primary and one more, the view stayed the same during 30 s of load, on three overloaded cores. One backup suspected the primary under V5, and another under V4 for its silence.

A write that q replicas refuse may still have reached an earlier replica, so its outcome stays unknown. A host keeps no refusal's text. So the client reads the version after such a refusal, and names the command itself.

**A wrong guess:** that the replicas' refusal suffices. Clients may be upgraded before the servers, and v0.5.0 accepts everything under version 1. Without its fallback, a put without pruning would prune there, and a check of tombstones would be a deletion.
So one function, `requireProtocolVersion`, stands where the fallbacks stood. It reads once per `Client`, and also serves the permission `list`.

## What stays allowed

"Only the switch" would be unsafe: the switch needs q companies, and one company must be able to end a thief's access alone. So commands, revocations, blocks, removals of grants, wrapping keys and their wraps, enrollments and the confirmation of a restore pass. Reads need no fallback, and keep the workloads running during the pause.

## What went

| Fallback | Lines |
|---|---|
| `client/version_limit.go`, which counted versions and added conditions, and its part of the transaction | 98 |
| Wraps for the keys that a deleted scope had left | 21 |
| The rotator's undelete, read and delete of a deleted value, and its cache | 27 |
| The namespace deletion's own check of the version | 7 |

The refusal, the client's check and the switch in `heptad dev` add about 160 lines, so the product is no shorter. The client's check can go once no client can connect to v0.5.0.

Five known issues went (19, 32, 33, 34 and 86), not 26. The estimate had counted every row that names the version or release:

| Rows | Why they stay |
|---|---|
| 5, 13, 17, 22, 77 | They concern revocations, blocks and reads, which stay allowed |
| 14, 15, 18, 20, 26, 27, 28, 29, 31, 79 | They concern stored data, and outlast the switch |
| 12, 24, 25, 85 | Clients of v0.4.0 have the same wire version as those of v0.5.0, so no replica can refuse them. They end with that wire version |

No code was found that serves only the clients of v0.4.0, apart from the field `unblocked_recipients`, which is part of a query's result under frozen rules.
