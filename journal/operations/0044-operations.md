# Genesis signatures, health and shutdown

## Which key signs the genesis record

| Option | Verdict |
|---|---|
| None: compare the cluster ID only | The first version. Nothing showed a replica that the others had confirmed the same ID |
| The genesis signing keys | They are on the replica's host and say nothing about the company's consent |
| The offline root | Chosen. It is at hand during the ceremony, and the member list already holds its public key |

The signatures are in a file beside the record. Inside it they would either change the cluster ID that they sign or need a second
container format. The signer also verifies the wrapping keys, because someone else may have assembled the record.

## A proof of equivocation without a quorum

An epoch record from the accuser proves nothing: a Byzantine replica could invent an epoch that holds its own key under another's index.
A verified read of the epoch would fix that, but needs a quorum, and status matters most without one. So a proof carries the signing
key's certificate chain instead, and verifies against the accused member's root alone. The cost is that a proof no longer verifies after
that root is replaced.

Only conflicting proposals and NEW-VIEWs yield a proof. Reads are unsigned, so a false answer is outvoted but cannot be shown to others.

## Status and metrics

- Other companies learn only whether a replica reaches its issuer. The error's text would show the issuer's internal address.
- The replica reported its WAL position only when it changed, so a halted cluster could not tell whether issuers were up. It now calls at
  least once a second.
- Metrics are computed from one status per scrape. A read costs one counter increment and one check of the shutdown flag; this was not
  measured separately.
- The HTTP listener opens before the replica waits for its issuer. Otherwise a liveness probe would restart a replica that is only waiting.
  As a result a second process on the same configuration fails at the metrics port and not at the data directory's lock.
- Profiles have their own address. A flag on `metrics_address` would force a choice between remote scrapes and local-only profiles.

## Shutdown

Closing the connection already makes the backups suspect a primary at once (V4). The hand-over adds that the old primary still votes
in the view change and answers the writes that it has accepted. It ends at once if the others have no quorum, so stopping a whole cluster
does not wait.

One run of `workloads/rolling-restart.json`, reduced to 20,000 keys, 2,000 sessions on 100 hosts and 20 s, at `--rate-scale 0.1`, on 32
shared cores with a load average of 65 to 104: 7 restarts, 7 view changes, no error in 66,209 operations. The hand-overs took 10 to 379 ms.
Restarting in member order is the worst case, because each replica has just become the primary. Latency under that load means nothing.

"Safe to stop" could have been a lease in the log, which would exclude two companies stopping at once. A Byzantine company could hold such
a lease, and operators would then need an override, so it is an advisory check on the members' statements.

## What was checked by hand

`systemd-analyze verify` accepts both units with the binary's path substituted; they have not run under systemd. `promtool check rules`
2.42 accepts the alert rules; their thresholds are judgment, and no test evaluates them.
