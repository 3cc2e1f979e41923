# Journal: Data keys

Encryption, wraps and wrapping keys. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0117-recipients-and-stale-keys](0117-recipients-and-stale-keys.md) | Who gets a data key, and when a stale one may be used |
| [0237-wrapping-key-of-a-replaced-issuer](0237-wrapping-key-of-a-replaced-issuer.md) | New data keys went to the wrapping key of a revoked issuer |
| [0242-wraps-charged-again](0242-wraps-charged-again.md) | A repeated first grant was charged again for its wraps |
| [0288-damaged-key-kept-by-install-files](0288-damaged-key-kept-by-install-files.md) | `install-files` kept a damaged wrapping key |
| [0289-wrapping-key-of-a-removed-company](0289-wrapping-key-of-a-removed-company.md) | A restore discarded a removed company's latest wrapping key |
| [0344-data-keys-one-at-a-time](0344-data-keys-one-at-a-time.md) | A multi-get fetched its data keys one at a time |
| [0372-verifiable-wraps](0372-verifiable-wraps.md) | A writer could install a data key that others cannot unwrap |
| [0373-wraps-follow-their-grant](0373-wraps-follow-their-grant.md) | The company of a rejected first grant could decrypt |
| [0374-grant-beside-a-publication](0374-grant-beside-a-publication.md) | A first grant used a wrapping key that had just been replaced |
| [0385-rewrap-timeout](0385-rewrap-timeout.md) | `company rewrap` timed out and made no progress |
| [0391-unusable-wrapping-key](0391-unusable-wrapping-key.md) | A grantee's wrapping key stopped the owner's writes |
| [0410-rewrap-to-a-replaced-key](0410-rewrap-to-a-replaced-key.md) | The upgrade's rewrap used a replaced wrapping key |
| [0416-reissue-with-a-damaged-wrapping-key](0416-reissue-with-a-damaged-wrapping-key.md) | A damaged wrapping key file stopped `company reissue` |
| [0417-appended-key-file-hid-the-current-key](0417-appended-key-file-hid-the-current-key.md) | After an append to the key file, `rewrap` refused the current wrapping key |
| [0418-damaged-key-file-of-a-new-root](0418-damaged-key-file-of-a-new-root.md) | `company reissue` left a new root's damaged key file in place |
| [0441-rewrap-to-a-grantees-reinstated-key](0441-rewrap-to-a-grantees-reinstated-key.md) | `rewrap` gave earlier data keys to a grantee's reinstated wrapping key |
| [0442-order-of-unmarked-wrapping-keys](0442-order-of-unmarked-wrapping-keys.md) | The order of a key file could make a replaced wrapping key current |
| [0444-exit-status-of-a-partial-rewrap](0444-exit-status-of-a-partial-rewrap.md) | A partial `company rewrap` exited as if it had changed nothing |
| [0460-unmarked-key-of-a-removed-company](0460-unmarked-key-of-a-removed-company.md) | The upgrade did not mark a removed company's wrapping key |
| [0462-first-grant-timed-out](0462-first-grant-timed-out.md) | A first grant had one timeout for all data key versions |
| [0603-wraps-under-a-request-quota](0603-wraps-under-a-request-quota.md) | Under a request quota, a first grant and `rewrap` failed at every run |
| [0604-rewrap-completed-a-grant-without-wraps](0604-rewrap-completed-a-grant-without-wraps.md) | A rewrap with a wrong recovery key completed an interrupted first grant |
| [0605-rewrap-did-not-report-saved-wraps](0605-rewrap-did-not-report-saved-wraps.md) | `company rewrap` did not say that it had saved wraps before an error |
| [0702-found-key-after-two-losses](0702-found-key-after-two-losses.md) | A found wrapping key was current if its replacement was lost too |
| [0704-first-grant-in-an-overload](0704-first-grant-in-an-overload.md) | A first grant in an overload: already fixed |
| [0860-a-removed-owner-is-no-recipient](0860-a-removed-owner-is-no-recipient.md) | New values were still encrypted to a removed company |
| [0862-scoped-staleness-and-pruned-data-keys](0862-scoped-staleness-and-pruned-data-keys.md) | Data key versions filled the owner's quota |
| [1040-scopes](1040-scopes.md) | A service with one grant could read a whole namespace |
| [1121-new-data-keys-made-most-late-requests](1121-new-data-keys-made-most-late-requests.md) | New data keys made most of the late requests |
| [1210-concurrent-installs](1210-concurrent-installs.md) | Concurrent installs of a data key |
| [1323-data-key-without-wraps](1323-data-key-without-wraps.md) | A put was saved under a data key without a wrap |
| [1465-a-shared-cache-decrypted-for-the-wrong-workload](1465-a-shared-cache-decrypted-for-the-wrong-workload.md) | A shared cache decrypted for the wrong workload |
| [1466-one-slow-grant-ended-the-wait-for-all-wraps](1466-one-slow-grant-ended-the-wait-for-all-wraps.md) | One slow grant ended the wait for all wraps |
| [1467-a-missing-recovery-wrap-stopped-the-whole-rewrap](1467-a-missing-recovery-wrap-stopped-the-whole-rewrap.md) | A missing recovery wrap stopped the whole rewrap |
| [1468-install-files-gave-up-the-only-copy-of-a-key](1468-install-files-gave-up-the-only-copy-of-a-key.md) | `install-files` gave up the only copy of a key |
| [1469-nobody-rewrapped-a-removed-companys-namespaces](1469-nobody-rewrapped-a-removed-companys-namespaces.md) | Nobody rewrapped a removed company's namespaces |
| [1470-a-returned-owner-could-not-get-its-wraps](1470-a-returned-owner-could-not-get-its-wraps.md) | A returned owner could not get its wraps |
| [1496-put-during-the-deletion-of-its-scope](1496-put-during-the-deletion-of-its-scope.md) | A put failed while its empty scope was deleted |
| [1471-kv-restore-could-not-use-the-recovery-key](1471-kv-restore-could-not-use-the-recovery-key.md) | `kv restore` could not use the recovery key |
| [1472-a-rollback-undeleted-a-version-that-it-could-not-read](1472-a-rollback-undeleted-a-version-that-it-could-not-read.md) | A rollback undeleted a version that it could not read |
| [1473-flags-missed-an-interrupted-grant](1473-flags-missed-an-interrupted-grant.md) | Stored flags missed an interrupted grant |
| [1474-an-undeleted-value-stayed-under-an-outer-key](1474-an-undeleted-value-stayed-under-an-outer-key.md) | An undeleted value stayed under an outer key |
| [1475-a-new-grant-kept-wraps-to-a-lost-key](1475-a-new-grant-kept-wraps-to-a-lost-key.md) | A new grant kept wraps to a lost key |
| [1476-a-block-withheld-keys-from-allowed-groups](1476-a-block-withheld-keys-from-allowed-groups.md) | A block withheld data keys from allowed groups |
| [1477-a-put-used-a-key-of-a-deleted-namespace](1477-a-put-used-a-key-of-a-deleted-namespace.md) | A put used a data key of a deleted namespace |
| [1502-one-full-key-stopped-all-copies](1502-one-full-key-stopped-all-copies.md) | One key with 1,000 versions stopped the copies of all others |
| [1503-copies-under-a-low-request-rate](1503-copies-under-a-low-request-rate.md) | A first grant never completed under a low request quota |
| [1478-a-short-timeout-was-reported-as-a-missing-key](1478-a-short-timeout-was-reported-as-a-missing-key.md) | A short timeout was reported as a missing data key |
| [1479-a-snapshot-sent-one-scope-check-per-key](1479-a-snapshot-sent-one-scope-check-per-key.md) | A snapshot sent one scope check per key |
| [1480-the-search-for-gaps-timed-out-under-a-low-quota](1480-the-search-for-gaps-timed-out-under-a-low-quota.md) | The search for gaps timed out under a low quota |
| [1800-a-repair-shared-a-value-that-the-grantee-had-undeleted](1800-a-repair-shared-a-value-that-the-grantee-had-undeleted.md) | A repair shared a value that the grantee had undeleted |
| [1807-unrecorded-unblocks](1807-unrecorded-unblocks.md) | `access diff` missed interrupted unblocks and grants |
| [1809-caches-that-identities-share](1809-caches-that-identities-share.md) | The caches that identities share |
| [1812-access-changes-under-a-low-request-quota](1812-access-changes-under-a-low-request-quota.md) | Access changes failed at every repetition under a low request quota |
| [1920-a-renewed-grant-shared-an-undeleted-value](1920-a-renewed-grant-shared-an-undeleted-value.md) | A renewed grant shared a value that its grantee had undeleted |
| [1922-the-flag-of-an-unblock-outlasted-its-wraps](1922-the-flag-of-an-unblock-outlasted-its-wraps.md) | The flag of an unblock outlasted its wraps |
| [1923-a-gap-in-a-scope-that-was-created-again](1923-a-gap-in-a-scope-that-was-created-again.md) | `access diff` reported a gap in a scope that was created again |
| [2042-a-repeated-first-grant-withheld-changed-keys](2042-a-repeated-first-grant-withheld-changed-keys.md) | A repeated first grant withheld changed keys after an invalidation |
| [2660-what-a-revocation-costs](2660-what-a-revocation-costs.md) | What a revocation, a cold host and a login cost |
| [2661-a-fetch-beside-the-read](2661-a-fetch-beside-the-read.md) | A fetch beside the read |
| [2843-the-least-work-of-a-revocation](2843-the-least-work-of-a-revocation.md) | A revocation costs twice its least number of reads, and why the second read stays |
| [3080-why-a-revocation-made-requests-late](3080-why-a-revocation-made-requests-late.md) | A revocation emptied every replica's cache of scopes, and met a saturated loop of a gateway |
