# Concurrent installs of a data key

## Problem

After a revocation, every host that finds a key stale before the first install is visible installs the same version. All but one were rejected, and then needed another key check,
an issuer's read and another ordering: 305 to 490 ms on four sites. A trace of 200 hosts with four revocations had 31 such writes among 9,750. Their share does not depend on the size of the fleet.

## Options

| Option | Verdict |
|---|---|
| The rejected writer installs the next version at once | Two orderings take 325 ms from site D. Not built |
| Remove the version from commitments and wraps | Changes a stored format, and what a wrap is bound to. Not built |
| **An install also holds its key's commitment and wraps for the two following versions** | Built. It triples the wraps of one write per namespace and revocation |

An unused fallback reveals nothing: it wraps the same key to the same recipients, and an issuer opens only installed records. A change of recipients or wrapping keys still voids the install.
Writers with one identity still collide, because an author cannot replace its own key.

More versions made two changes of the hints (S5) necessary. A read is followed by six hints instead of one, and `Prefetch` counts as a read. Every traced write of org7 that fetched its key
after its check, of the twelve examined, was in a namespace for which its host had received no hint yet.

## Results

120 hosts, 90 writes and 180 reads a second for 65 s, with four revocations. Six cores, a load average of 100 to 150 and 0.6 to 2.4 stolen cores; alternating runs, before `Prefetch` counted.

| | Before | After |
|---|---|---|
| Late writes that were ordered twice | 5, 8 | 2, 0 |
| Worst share on time, % | 99.45, 98.72 | 98.36, 99.76 |

The shares follow the machine's load, and show no gain. The hints were not measured by themselves.

## Failures

- The first version fetched all three hinted versions. A run of 200 hosts, which had already needed 4.6 of the 6 cores, collapsed; tests ran beside it. An intermediate version usually encrypts one value, so hosts now fetch only the latest.
- Merging a host's hints into one call would move its fetches into the second after the revocation, and save no read of the cluster. Not built.

## A busy issuer

A call that waited 250 ms also went to the next issuer. That costs a handshake and a second read, and closes the slower connection, so a burst multiplied itself. An issuer whose other reads are being answered now sends
a pending notice after 125 ms, and the caller waits 2 s more. An issuer that is cut off from the cluster sends none. This has a test, but was not measured under load.
