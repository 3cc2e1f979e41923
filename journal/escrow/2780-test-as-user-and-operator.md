# Escrow, tested as a user and an operator

A model tester that had not written escrow read the code, and then ran the CLI against seven companies of real processes.

## Finds

| Find | Cause | Outcome |
|---|---|---|
| A decided release stayed at three shares after an approver got a new root. That company's second `approve` exited with 0 and changed nothing | Four issuers were down at the decision, and then could not verify the approval under the earlier root. The log kept a company's first approval | A decided release accepts a new approval if the earlier one no longer verifies |
| `cancel` and `refuse` after the decision said "the request is closed", and `get` then printed the value | They returned `ErrEscrowClosed`, which promises that nothing is released | `ErrEscrowDecided` |
| A lost wrapping key raised no alert, and the runbooks said that the recovery key makes up for it | Only `escrow list` showed invalid shares. Four such losses, even years apart, lose the secret | The metric and the alert count them. The runbooks name escrow |
| Missing shares were reported as "no quorum of replicas answered of issuers" | The error included the text of `ErrNoQuorum` | It only matches that error |
| `show` said "approved, with 4 of 4 approvals" after an approver had replaced its issuer. When the delay ended, it had 3 | Votes are discarded only by an operation on the request | Known issue 110. The decision was right |

The obvious condition for the first fix, that the earlier approver is revoked, would have been wrong. A Byzantine approver could revoke itself, approve again, and restart the issuers' delay (`TestE4ApproverCannotRestartDelayOfDecidedRelease`). A new root needs q companies.

## Polling

Issuers polled every second until they had seen a pending request. With four approvals sent as soon as the request was saved, a release took 0.59 to 1.05 s on four simulated sites (20 requests). With a poll every 200 ms while any secret exists, it took 0.39 to 0.91 s.
With 279 secrets and no load, an issuer then used 1.6% of a core instead of 1.0%, and a replica 5.0% instead of 4.6% (one sample of 10 s each).

The CLI, in ms, five runs each, with all processes on three cores of an overloaded machine:

| Secrets | Idle poll | `put` | `request` | `approve` | `get` | `list` |
|---|---|---|---|---|---|---|
| 1 to 5 | 1 s | 896 to 1,125 | 138 to 334 | 93 to 472 | 200 to 379 | 114 to 186 |
| About 275 | 1 s | 528 to 803 | 239 to 459 | 299 to 344 | 264 to 586 | 278 to 453 |
| About 285, after a restore, six companies | 200 ms | 556 to 1,844 | 328 to 1,519 | 234 to 399 | 227 to 585 | 280 to 391 |

`put` is the slowest, because it waits for every issuer's report. The machine's noise exceeds the differences between the rows, so they show no gain of the shorter poll.

## What held

- Empty, binary and 64 KiB values returned byte for byte. One byte more, and a 257th secret, were refused with clear errors.
- `kv get`, `put` and `delete` did not touch the secret of the same name. Control characters in names were refused, and no error repeated a value.
- An expired request gave exit status 5, and one from before a restore 3.
- A pending request did not count an approval under a replaced root, and accepted that company's new one. Its issuer still had its share.
- The restore runbook, from a backup alone, with `install-files`: one company had lost its wrapping key, one had it only on its issuer's host, and one was absent. `list` named the first two as invalid, and the other four released the value.
  `install-files` had kept the second company's key, and appending it made that share valid again. `put` and `replace` were refused until the absent company was expelled.
- A suspended company can still request, approve and receive a release, since a suspension concerns its replica. The guide now says so.

## Not tried on real processes

Certificates that expire during a delay, a second issuer of a company, a company that joins or returns, a revocation after the decision, full storage quotas, and faults under load.
`list` and `status` read every page of changes, so a company that keeps changing its requests might keep them from finishing. `status` would then omit the requests without an error.
