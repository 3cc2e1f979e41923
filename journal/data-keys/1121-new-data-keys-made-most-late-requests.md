# New data keys made most of the late requests

## Problem

One run of the whole `consortium-local` workload at `--fleet-scale 0.2` (fa0a1e48, 800 hosts, 0.17 stolen cores) had a worst share of 95.7%: org7's writes. The worst reads had 99.08%. By phase: 96.0, 94.1, 99.6, 94.1, 92.9, 94.3 and 97.0%.
Its timeline had a sawtooth with a period of 60 s. After each revocation of a workload, 20% of org7's writes were late, and a minute later 1 to 2% still were.

Every company has a grant on every shared namespace, so one revoked ID makes all their keys stale (S4). Each host then meets a new key in each of its ten shared namespaces, and pays for it in sequence:

| Request | Round trips to the quorum before ordering | From site D, ms |
|---|---|---|
| Get under a new key | The get; the issuer's read | 124, or 164 with its own replica down |
| Put under another host's new key | Key check; namespace; the issuer's read | 186, plus 140 for ordering |
| Put that passed its check just before the revocation | Key check; ordering and a rejection; all of the above | Over 500 |

Wrong guess (941): that a host's *first* write to a namespace was the cause. The harness prefetches those keys; the runs of 24 s contained one revocation.

## Options

| Option | Verdict |
|---|---|
| Hand out the next key in advance | The revoked workload would have it too |
| The issuer authorizes from its own cache | It would have to evaluate grants and revocations, and could serve a revoked caller |
| Each host watches its namespaces and fetches every new key at once | 200,000 more subscriptions, and 40,000 fetches in the second after a revocation. Not built |
| Every reply lists the hashes of recently installed keys | Needs no state, but tells a workload which guessed namespaces exist. Not built |
| **The member that returns a host's results hints at the next key in each namespace that the host has read. The host fetches it beside its next request there** (S5) | Built. The fetches stay spread out, and a hint needs no trust |

Three smaller changes went with it:

- The key check returns the recipients and wraps whenever the host's key is not the usable one, which removes the read of the namespace.
- Every put states that its key was checked after the write began, so a later revocation does not reject it. The rejection protected nothing, because the replicas had already seen the ciphertext and the retry has the same plaintext.
- Queries for one key's wraps or commitment left the bulk lane. Its window is four frames, so on a restarted host they waited up to 200 ms behind the starts of its watches.

## Results

400 hosts on a machine with a load average above 100, one run each; the changes were not measured one by one.

| Run | Worst share |
|---|---|
| Before: 24 s of `steady` with one revocation, on an idle machine, three runs | 92.3 to 93.0% |
| After: 40 s of `steady` with two revocations | 99.48% |
| After, without the change of lanes: all phases in 240 s, with a revocation per minute | 99.13% |
| With the changes of 1122 too (c3284e29): the whole 10 minutes | 99.68% |

The change of lanes took the late reads of org1's moving hosts from 1 to 3% in each second of the move to below 0.6% in all but one.

## What remains

- Hosts that find a stale key at the same time all install one, and all but one are rejected. That is about ten of 300 writes in the second after a revocation, or 0.055% of all writes at one revocation a minute. A losing install cannot
  simply become the next version, because the version is part of each wrap.
- A member hints only to hosts that it has served since the previous key. So for a few seconds after a host's source has failed, hints are missing, and about 1% of org7's reads took two round trips.
