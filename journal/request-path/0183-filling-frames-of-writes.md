# Filling frames of writes

A host sent a frame whenever its window had room. But frames complete together, and wake their callers together. The first few of those each took a frame,
and all others waited for a whole round trip.

All figures are from 8-core VMs with four replicas, one core each unless stated. Runs alternate, and vary by 10% or more.

## Changes

| Change | Rule |
|---|---|
| Share | While a frame is in flight, another one of writes or key checks must hold 1/window of its lane's operations |
| Deferral | Nothing is dispatched for a new operation while woken callers have yet to run; the last of them dispatches |
| Merge | A key check joins gets that already wait, unless their lane is congested |
| One round trip | A transaction reads the status of all its data keys together, and not one after another |

None needs a timer, and none delays a lone request.

| 4 hosts, 256 outstanding puts of 64 bytes | Op/s | Client's µs per put |
|---|---|---|
| Before | 9,956, 10,730 | 97, 98 |
| Share | 11,004, 11,470 | 87, 88 |
| Deferral | 11,166, 10,814 | 89, 90 |
| Both | 11,866, 11,839 | 86, 82 |

With 16 hosts and 2,048 outstanding, both took the 10:1 mix from 34,600-38,100 to 35,600-44,100 op/s, and the client from 40-41 to 36-37 µs. Puts alone did not change,
since their window is then one frame. The merge took packets per operation from 1.33-1.71 to 1.26-1.50, at 15,000 op/s from one host to unpinned replicas, and CPU time by under 5%.
The single round trip was not measured by itself. Against v0.1.0, a transaction of 16 keys takes 4.8 packets instead of 29.

**Safety (S4).** Each attempt still encrypts only after a verified read of each namespace's status, by its own session, that began after the write did. Reading them together or beside gets changes only which frame carries them.
The mutant `only_first_data_key_checked` is killed.

## Rejected

| Attempt | Result |
|---|---|
| A window of 2 frames of writes | 11,844 and 11,440 op/s above. In an open loop, latency fell by a tenth with one host and not with four |
| A window of 1 frame of key checks | 11,589 and 11,625 op/s |
| The share for gets | Within the noise |
| The full window for full frames although they are slow | `kv import` of 4 KiB and 1 MiB values took a fifth less time, and of small ones the same. But the others' put p50 beside a flood of large puts rose from 12-16 to 23-24 ms |
| A receipt's five signatures as one batch | 142-169 µs against 157-196 in a microbenchmark, so under 2% of the client |

## What is left

The client's profile of the mix with seven replicas is flat: receipts' signatures 14%, system calls 10%, allocation 8%, SHA-256 and decryption 4% each. The harness's copy of each
receipt takes 5% of a put and 1% of the mix, and an open loop's pacing spins on up to one core.

The replicas were the limit in these runs. Of a backup's time per framed write, parsing takes 5%, signatures 4% and the key check 6%. With 250 hosts, whose frames hold one
write, system calls take 37%, votes 12%, and admission and the reply 7% each. Nothing was gained there. A lone put's p50 was 4.5, 5.5 and 8.2 ms, against v0.1.0's 4.2, 4.3 and 6.8,
with up to a core stolen.
