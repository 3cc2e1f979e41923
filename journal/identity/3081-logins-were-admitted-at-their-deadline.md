# Logins were admitted at their deadline

## Problem

In [2411](../performance/2411-faults-at-a-load-that-is-carried.md), 4,000 hosts of the largest company moved in 40 s. Its one issuer used 1.9 of 4 cores, and 30,000 first secrets failed.

The issuer accepted 105 connections a second, and its queue of new hosts grew by about 40 a second, to over 1,000. So its window ([1020](../overload/1020-admission-of-new-hosts.md)) admitted about 65.
That is what its minimum of 32 carries at 500 ms each. The window was right to shrink: all five remaining replicas were needed, and the issuer's own reads took 100 to 170 ms, against a floor of 43.
The gateways began to refuse 20 s later, as their loops' busy time reached a second per second ([3080](../data-keys/3080-why-a-revocation-made-requests-late.md)).

**But the queue was in the order of arrival.** In a lasting excess it grows until its callers' deadline, here 10 s. Every new host is then late, and most are admitted with too little time. They pay nine handshakes, fail, and start again.

## Change

Once a login has waited for 1 s, the issuer admits the newest first, and the oldest every eighth time, as its other queues do. A gateway's queue keeps its order, since the hosts of logins have been admitted already.

| | In order | Newest first |
|---|---|---|
| A model: 100 hosts a second for 40 s, of which 64 fit. Within 1 s; within 10 s, of 4,000 | 96; 1,696 | 2,398; 2,783 |
| The harness: 220 new clients a second for 25 s. First secrets within 1 s, of 5,656 | 68, 92, 81 | 1,155, 1,215, 852 |
| Those within 10 s | 1,010, 1,016, 849 | 2,134, 2,095, 1,957 |
| Late reads meanwhile, % | 12, 16, 15 | 21, 18, 28 |
| `BenchmarkLoginBurst/at_once` with 2,000 hosts, per second; none failed | 67, 81, 78 | 58, 104, 81 |

The model is `TestLastingExcessLeavesTheAdmittedWaitersTheirTime`. The other runs alternated, on loopback, with all servers and hosts on four cores of a machine that lost 1.5 to 4.4 cores to steal.
There, twice as many completed logins take the processors from running workloads. I did not measure that cost on separate machines.

## Not built

- **A refusal of the excess.** It would only be dialed again, so a new host still waits until it is admitted or its caller gives up. T19 expects a refusal.
- **A larger minimum or target of the window.** At a median of 400 ms, running workloads' reads are near their deadline already.
- **Cheaper proofs.** In `half`, a login cost a replica about 0.35 ms, and a new client 0.45 ms more. Signatures, key exchanges and the parsing of certificates are most of both.
