# A test of issuer sessions, early fetches, announcements and watches

A model tester that wrote none of [2661](../data-keys/2661-a-fetch-beside-the-read.md), [2662](../identity/2662-one-connection-to-an-issuer.md), the announcement of bindings or the queued start of watches read them against P2, P3, P5, P6, S3 and S4.
It then ran unchanged servers as separate processes on four cores of a loaded machine, each scenario once unless a find needed more.

## Finds

| Find | How it showed | Result |
|---|---|---|
| **A login's identity was parsed, not verified.** It lacked `RootSigned`, and the cluster applies no exclusion of a restore to such a subject | v0.5.0 restores, and org1 does not confirm. A workload of org1 logs in, and its session gets the data key of a namespace that org2 had granted. A signed call of the same credential is denied. In v0.5.0 the signed call succeeds too, through its cache of recent logins | Fixed: the issuer verifies the chain, which costs one signature check per login. `TestD2SessionOfLoginHasSubjectOfSignedCall` |
| **Logins filled a connection's window.** The issuer serves running workloads first, but only among the calls that it receives | Beside 64 logins that wait for a silent TokenReview server, a get in a new namespace took 9.1 s. Beside 8 it took 11 ms | Fixed: 34 ms. `TestD4BlockedLoginsLeaveRoomForUnwrapsOnTheirConnection` |
| **A late answer ended the wait for a missing wrap** | In the recorded history, a get began 120 ms before a grant's wraps were saved, and failed with `ErrDataKey` 3.3 s later. The wait counted to the arrival of the answer | Fixed: it counts to the start of the call. `TestLateAnswerOfMissingWrapEndsNoWait` gives the same error without the fix |
| **Independent requests need one gateway with links to q members** | No answer for 20 s if replicas reach only each other's peer addresses. The earlier path answers in 0.1 s, through each member's embedded gateway | Known issue 105. A fix needs a host that assembles a quorum from several gateways |

Logins get 28 of the 32 calls. Half would have let the 24 logins that an agent allows one provider block those of all others.

Two wrong guesses concerned the first find. Its first script passed, because an approval with a complete journal confirms the restore by itself. And an issuer of v0.5.0 was meant to be the control, but has the bug.

## What held

| Scenario | Record |
|---|---|
| 40 callers of eight workloads on one connection, half of them with timeouts below 30 ms. Two are revoked, two lose their grant, and all certificates expire. Two issuers are killed and paused in turn | 14,034 keys, each the right one. 17,174 denials, and no key without access. No call with a timeout of 20 s failed, and the slowest took 0.5 s |
| The same with replicas and a CLI of v0.5.0 | 11,840 keys, no violation |
| The same with issuers of v0.5.0 | 1,705 keys, no violation. Such an issuer answers a connection's calls in turn, abandoned ones included, so upgrade issuers before busy agents |
| 3,000 watches by `NextFunc` and 60 of changes start in bursts during writes, while replicas are killed and paused. `sync` and `exec --restart` run beside them. Once on each request path | Over 33,000 values and about 500 changes each time. None was stale, out of order or missing, and the files and variables ended current |
| The history checker with independent requests for 150 s: 160 epochs, revoked signing keys, and faults of replicas, issuers, gateways and links | 8,367 reads and 5,025 changes of watches checked. Its only violations were the last two finds |

## Not tested

- A Byzantine gateway's false report of a missing key, and a member that answers under a retired key. Both were only read.
- The issuer's memory under many connections that do not read. A pending notice that cannot be sent blocks the end of its call, so the idle timeout never starts, and only eviction or the transport closes that connection.
- One workload's 32 slow unwraps still delay the others of its host, because the window is first in, first out.
- A refusal of a login counts as an answer, and so refills the caller's budget of retries.
- A request that names any session or chain bypasses the issuer's queue of logins.
