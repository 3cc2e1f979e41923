# Escrow: the design, and its review on paper

**Problem.** One operator could read, grant or purge a secret on which all companies depend. Approvals that a server enforces do not help, because a grantee's issuer can always decrypt. The aim: three companies' keys, disks and backups decrypt nothing, and two Byzantine companies neither prevent nor falsify an approved release.

The design was written first, and reviewed by a model that had not written it. Both texts follow as they were, so the design below lacks the review's changes.

## The design as reviewed

**State** (one table, revision 5, package `state/escrow`; no grant, scope, timer or `kv` operation touches it). A *secret* has a key-like name and exactly one version: a header, the ciphertext, one wrap per holder, and each holder's report. A *request* (release, replace or destroy) has its signed body, votes, status and released shares. A per-company floor keeps a destroyed version's number from being reused, so an old header cannot be put again.

**Cryptography.** Holders are the voters; t = n/2+1 (3 of 4, 4 of 7, 6 of 10), so f+2 <= t <= n-f. The key is a random scalar of edwards25519's field. Coefficients and the value key come from it by HKDF-SHA256. Share i = P(i+1); commitment = SHA-256(domain, i, share).
Header = origin cluster ID, name, version, policy (K, delay, approvers, requesters), t, each holder's company, public wrapping key and commitment, and the ciphertext's digest. H is its digest.
The stored wrap's HPKE info is (domain, H, i), so a wrap copied under another name or policy does not open. The released wrap goes to the request's fresh key, with info (domain, R, i). R is the digest of the request: current cluster ID, action, name, H, the new H of a replacement, requester, reason, expiry, public key and nonce. The ID is 16 bytes of R.
Wraps reuse `envelope`'s HPKE code (X25519, as the published keys are; not post-quantum). The requester signs R. An approver signs R and its own time.
Recovery drops shares that fail their commitments, interpolates t, derives all n commitments again, and checks the ciphertext's digest: one value or an error.

**Operations.** Only operators and issuers of voters read or write.
- *Create*: an operator of the name's company; the name must be absent; holders and t must match the member list; 2 <= K <= approvers. The CLI warns if K <= f.
- *Request*: an operator of a permitted company, who must be the body's requester. The cluster ID and H must be current; log time + delay < expiry <= 90 days. A known ID is a conflict. Records stay until they expire, so a replay is a conflict or expired. It counts as no approval.
- *Vote*: an operator, one vote per company. The approval's signature must be the transaction signer's. A refusal is final for that company, and replaces its approval until the decision. It is no veto: the request closes only when K has become unreachable. The requester's company can *cancel* until the decision.
- *Decide*: implied by each vote, and sent by issuers when a delay ends. It drops approvals of revoked operators and removed companies, and voids the request of a revoked requester. It needs K approvals, the delay and no expiry. It is **final and logged before any share is sent**, so no refusal races with a share, and a rejected write shows nothing that the log has not authorized. Replacement and destruction happen here, and void the secret's other requests.
- *Share* and *Report*: the holder's issuer only; the first share stands.

**An issuer releases** only if: a verified read shows the decision; H is the digest of the header, and its wrap opens under H and matches the commitment; R names this cluster, a release and H; the requester's signature verifies and the header's policy permits it; K distinct permitted voters' operators signed R, under the roots of its own member list; and by its own clock the delay is over and the request unexpired. None of this but the decision and revocations trusts the log, so three companies that fork it gain nothing.

**Clocks.** The delay runs from the K-th approval, each counted at the later of its log time and its signed time (at most two skews ahead). Log time and each issuer's clock must both agree.

**Policy changes** are replacements, since H binds the policy; the present policy decides. Approvers see the new policy, but cannot check the new value.

**New wrapping key.** Issuers keep earlier keys, so shares still open. `list` names holders that were removed, have replaced their key, report an invalid share or have not reported. The remedy is a replacement.

**Members.** Without named approvers, every current voter may approve, also one that holds no share. If fewer than K permitted approvers remain, q voters decide instead (q >= t could decrypt anyway); the same holds for requesters.

**Restore** keeps secrets and deletes all requests; the new cluster ID also voids their signatures. Limit: q companies can restore an earlier version with its policy.

**Limits.** 64 KiB per value; 256 secrets and 256 unexpired requests per company; reasons of 512 printable bytes; signature checks and scans are charged as work.

**Notification.** Issuers ask for records changed after a sequence number (one lookup if none): every 3 s without secrets, 1 s with, and 200 ms while a request is open. That feeds the metric and alert. A watch would need a pseudo-namespace in authorization.

**Audit.** Every company's chain gets each create, request (with reason), vote, decision (with approvers) and share.

**The request's key** is a 0600 file beside the client's configuration, written before the request is sent.

## The review, and what it changed

| # | Finding | Outcome |
|---|---|---|
| 1 | Three companies could state a forged member list to an issuer, with roots of their own | Withdrawn by the reviewer: each step of a list, a new root included, needs q signed approvals. The limit (three companies and the operator keys of two more) is in the threat model. The writer verifies each wrapping key against its root |
| 2 | An approver could block a decided release, by revoking its operator or with a certificate that expires at once | Issuers use execution's function, as of the vote's log time, and ignore later revocations. A decided release now accepts further approvals, for an approver that is removed after the decision |
| 3 | A low-order request key, or a request that stalls an issuer | Execution refuses the key. Each request has its own retry time |
| 4 | The wrapping key also opens data keys, whose HPKE info has names that a caller chooses | Domains end with NUL, so none is a prefix of another. All such calls end in `UnwrapDataKey`, which a test gives a share's wrap |
| 5 | A release survives two Byzantine companies only with t+f valid shares | The first code gave a company without a usable key a dummy wrap, so that it could not block a replacement. That is deleted: the writer refuses. `put` waits for the reports and names the missing ones |
| 6 | An approved replacement can destroy the value | The approver sees that, and both policies |
| 7 | The owner's removal, namespace or quota must not strand a secret | None of them is consulted. The guide says that `kv` is separate |
| 8 | A request's key and any backup give the value for good | The commands delete the keys of closed requests. The secret's record lists the companies to which it was released |
| 9 | The approver must sign what it saw | The ID is a digest of the body, which the client checks at each read |
| 10 | Polls in the read audit; further limits | Escrow queries are not audited as reads. The limits are in the threat model |

## Options that were not taken

- **Release on the last approval, without a logged decision.** With a delay, a refusal could race with a share that is already in a rejected write. The decision costs one more write, and only with a delay.
- **Feldman commitments,** which would let issuers detect inconsistent shares at once. They cannot show that the ciphertext is the right value, so the limit would remain, at the price of more cryptography.
- **Earlier versions.** Each would keep its own policy, so strengthening a policy would leave the same value under the weaker one.
- **Voiding requests at a replacement.** Two companies could file 512 large requests, and push the replacement above a transaction's limit of work. A request is instead void when it is loaded and its header is not current.
- **Timers for expiry.** A company's next request removes two of its expired ones, so the table needs no timer, and no answer depends on the time.
- **A hybrid KEM.** The published wrapping keys are X25519, so a post-quantum wrap for the requester alone would protect nothing. Shares reuse the data keys' wrap, which seals with CIRCL from a derived seed and opens with `crypto/hpke`. That keeps the simulator deterministic.
- **A watch in place of polling.** Watches are authorized by namespace, and escrow has none.

## Latency

`TestEscrowReleaseFollowsApprovalWithinOneSecondOnFourSites` measures simulated time from the sending of the last approval until the requester has the value, with all hosts at one site and three requests each:

| Hosts' site | ms |
|---|---|
| 0 | 372 to 552 |
| 1 | 365 to 458 |
| 2 | 420 to 528 |
| 3 | 530 to 765 |

That is two writes, two reads and up to 200 ms of polling. A request that gets all its approvals within a second of being filed can wait up to 800 ms longer, until the issuers' idle poll has seen it.

## A restore with real processes

Run before and after restores began to replace every issuer, with the restore drill's steps: a backup with one pending and one decided request, five disks destroyed, and a restore. Both IDs then gave exit status 3, and a new request released the value. Since that change, `escrow list` marks every restored secret, because all wrapping keys are replaced. `TestE6RestoreKeepsSecretsAndNoRequest` checks the same on the state machine.
