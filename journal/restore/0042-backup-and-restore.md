# Backup and restore

## Problem

With more than f disks lost, the cluster stayed halted for good. A checkpoint's digest was only stated in statuses, unsigned and up to
8,192 blocks old, so nothing could be verified offline. The cluster ID is in every signature, epoch record, audit chain and data key wrap,
and a restore must change it.

## Certifying a checkpoint

| Option | Verdict |
|---|---|
| Sign every checkpoint in the statuses | An idle cluster's latest checkpoint is up to 14 minutes old, and every status would grow |
| Sign when the checkpoint becomes durable | A rotation in between leaves signatures of two epochs, and the retired key is erased (M2) |
| **An operator's command makes its block a checkpoint; each replica signs on request, in its current epoch** | Chosen. The client asks again every 200 ms until q signatures have one epoch |

A replica pins only its last three checkpoints, and one follows every 16 MiB of blocks. So each replica keeps one requested digest
per company, and pins its own company's checkpoint separately. The rate limit is per company: with a shared one, one company could
prevent all backups.

## Restoring

- **One source format.** A surviving disk is first exported to the backup format, without a certificate. The replay runs on a clone with
  hard links, because an extra checkpoint in the original would change its chunk boundaries and so its later digests.
- **The restored state as a barrier.** Starting epoch 0 at the restored sequence number would have needed a second start-up path in
  consensus. Instead epoch 0 has no keys and the restored checkpoint starts epoch 1, so an empty disk is an ordinary lagging replica.
  Consensus did not change.
- **Data keys.** Wrapping them again needs every recipient's private key, including those of companies that do not take part. They stay
  bound to the first cluster's ID, which the trust file carries.
- **Version numbers.** Nobody knows how many versions were lost. A fixed increment per restore depends on knowing the previous floor,
  and renumbering rewrites every key. The floor is the plan's time in microseconds, which stays below 2^53 for JSON readers until the year 2255. A key
  records its gap at its first later put, so the restore rewrites no key. Sequence numbers jump too, or a watch cursor from the lost history
  would resume silently.
- **Wrong at first:** approvers required only that the plan was not older than its source. After an earlier restore, a plan backdated to a
  backup of the cluster's first minute would then have set a floor below lost numbers. They now require a tenth of that cluster's age.
- **Revocations** are the union over approvers. One approver can therefore list another company's identity falsely; requiring f+1 would
  lose what a single surviving disk knows. `apply --dry-run` shows the list by approver, and a root in force cannot be listed.

## Timings

Four replicas on loopback, without client load, on a 32-core machine whose load average from other work was 100 to 130; the commands had
high CPU priority, except `create` and `verify` of the small state. The large state has 500,000 keys of 1,000 bytes. Three runs each, one for `plan`.

| Command | 19 KB | 572 MB |
|---|---|---|
| `backup create`, 4 chunks in flight | 0.12, 0.23, 0.25 s | 2.67, 2.69, 3.01 s |
| `backup create`, 8 MiB in flight, run alternately with the above | | 2.18, 2.18, 2.42 s |
| `backup verify` | 0.02 s | 0.28, 0.30, 0.32 s |
| `backup export` | | 2.18, 2.40, 2.46 s |
| `restore plan` | 0.03 s | 0.04 s |
| `restore approve` | 0.03 to 0.05 s | 0.50 to 0.52 s |
| `restore apply` | 0.10 to 0.12 s | 1.78, 1.88, 1.90 s |
| Start of all processes until `heptad dev` is ready, one disk empty | | 2.5 s, one run |

Copying the large file with `dd conv=fsync` took 0.66 s, so `create` had the worst gap. The file grew at a steady 200 MB/s while the replica's
reads used about one core of the four allowed, which pointed at too few requests in flight. Raising them gained only 19%, and `export`,
which has no network, is no faster. In the replica's profile, 56% of the samples are the store's scan, mostly Pebble reading separated
values through its block cache. That scan also evicts cached blocks; its effect on read latency was not measured.

In a later series, `GOGC=800` took `create` from 2.43, 2.46, 2.58 s to 2.16, 2.19, 2.31 s and its CPU time from 5.7 to 3.4 s, so the command
sets it. `export` gained as much wall time but keeps the default, because its live heap holds the WAL. `create` remains three times slower
than the plain copy.
