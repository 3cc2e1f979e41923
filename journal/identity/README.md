# Journal: Identity

Issuers, certificates, logins and revocation. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0010-issuer-and-provisioning](0010-issuer-and-provisioning.md) | The issuer's protocol, and creating a cluster without a dealer |
| [0112-renewal-lineage](0112-renewal-lineage.md) | Revoking a certificate together with its renewals |
| [0140-jwt-login](0140-jwt-login.md) | Login with a platform's JWT |
| [0141-several-issuers](0141-several-issuers.md) | Several issuers per company |
| [0142-damaged-issuer-files](0142-damaged-issuer-files.md) | Damage to the issuer's files |
| [0143-replacing-files-and-redaction](0143-replacing-files-and-redaction.md) | Replacing a credential file, and redaction |
| [0238-renewals-of-the-first-release](0238-renewals-of-the-first-release.md) | A certificate that v0.1.0 renewed outlived its origin's revocation |
| [0243-identities-of-the-first-release](0243-identities-of-the-first-release.md) | `workload list` omitted the identities of v0.1.0 |
| [0333-renewal-overwrote-another-identity](0333-renewal-overwrote-another-identity.md) | A renewal overwrote another identity's credential |
| [0352-chain-without-its-ca](0352-chain-without-its-ca.md) | A chain without its CA replaced a working credential |
| [0359-renewed-file-lost-its-permissions](0359-renewed-file-lost-its-permissions.md) | The agent renewed a file into one that it refused |
| [0360-failed-renewals-were-silent](0360-failed-renewals-were-silent.md) | Failed renewals were silent |
| [0367-renewal-overwrote-a-new-enrollment](0367-renewal-overwrote-a-new-enrollment.md) | A renewal overwrote a new enrollment of the same workload |
| [0370-origin-id-from-the-cluster](0370-origin-id-from-the-cluster.md) | A hand-edited trust file saved unreadable values |
| [0375-revoked-enrollment-credential](0375-revoked-enrollment-credential.md) | A revoked enrollment credential still obtained signing keys |
| [0376-tokens-from-a-stolen-store](0376-tokens-from-a-stolen-store.md) | A copy of a replaced issuer's data directory yielded tokens |
| [0378-tokens-spent-in-the-log](0378-tokens-spent-in-the-log.md) | A clone or snapshot of an issuer's disk accepted a token once more |
| [0379-subject-decided-the-revocation](0379-subject-decided-the-revocation.md) | An external certificate's subject decided what was revoked |
| [0380-removed-jwt-key](0380-removed-jwt-key.md) | One failed load kept a removed JWT key valid |
| [0381-providers-with-one-issuer-text](0381-providers-with-one-issuer-text.md) | Two providers with one `issuer` text yielded each other's workloads |
| [0382-claims-in-another-case](0382-claims-in-another-case.md) | An expired JWT logged in with a claim `Exp` |
| [0383-revoked-issuer-collects-secrets](0383-revoked-issuer-collects-secrets.md) | A revoked issuer CA could collect tokens and JWTs |
| [0384-dropped-issuer-connections](0384-dropped-issuer-connections.md) | A second of dropped traffic blocked issuer calls for 30 s |
| [0386-close-of-many-sessions](0386-close-of-many-sessions.md) | `Client.Close` waited for each session in turn |
| [0388-login-after-a-refusal](0388-login-after-a-refusal.md) | A login session stayed denied after its CA was revoked |
| [0389-revoked-issuer-was-ready](0389-revoked-issuer-was-ready.md) | An issuer under a revoked CA was ready and denied its callers |
| [0390-start-with-an-issuer-down](0390-start-with-an-issuer-down.md) | A replica does not start while its second issuer stays down |
| [0392-readiness-before-the-key-check](0392-readiness-before-the-key-check.md) | An issuer without the published wrapping key was ready for five minutes |
| [0393-signers-of-the-first-release](0393-signers-of-the-first-release.md) | Receipts and backups of v0.1.0 were refused |
| [0394-issuer-of-the-previous-cluster](0394-issuer-of-the-previous-cluster.md) | An issuer with the previous genesis record kept its replica from starting |
| [0395-withdrawals-of-trust](0395-withdrawals-of-trust.md) | Every way to withdraw trust, against everything that could outlive or undo it |
| [0396-login-while-the-issuer-is-down](0396-login-while-the-issuer-is-down.md) | A login that expired during an issuer's outage ended `sync` |
| [0421-stalled-logins-hold-connections](0421-stalled-logins-hold-connections.md) | Stalled logins held all of the agent's connections |
| [0440-revoked-issuer-collected-jwts](0440-revoked-issuer-collected-jwts.md) | A revoked issuer CA could collect JWTs |
| [0445-unusable-key-set-kept-a-removed-key](0445-unusable-key-set-kept-a-removed-key.md) | A removed JWT key kept logging in if the remaining keys were unusable |
| [0446-renewal-during-a-clock-step](0446-renewal-during-a-clock-step.md) | A workload that renewed while the clocks were ahead was denied afterward |
| [0447-one-provider-shortened-anothers-timeout](0447-one-provider-shortened-anothers-timeout.md) | One provider's stalled logins made the agent refuse another's |
| [0452-custom-claims-refused-a-valid-jwt](0452-custom-claims-refused-a-valid-jwt.md) | A custom claim `Iss`, `Aud` or `Exp` got a valid JWT refused |
| [0461-issuer-checks-were-paced](0461-issuer-checks-were-paced.md) | A neighbor's flood delayed the connection of an agent that logs in |
| [0463-silent-issuer-stopped-reloads](0463-silent-issuer-stopped-reloads.md) | Renewals at a silent issuer stopped the agent's reloads |
| [0608-stale-second-issuer-denied-its-replica](0608-stale-second-issuer-denied-its-replica.md) | A second issuer with the files from before `reissue` kept its replica from starting |
| [0615-revoke-of-unlisted-name](0615-revoke-of-unlisted-name.md) | `workload revoke` called an enrolled name "never seen" |
| [0616-open-identity-remainders](0616-open-identity-remainders.md) | Three remainders of identity fixes stay open |
| [0708-issuer-directory-that-holds-keys](0708-issuer-directory-that-holds-keys.md) | `restore apply` archived the company's directory if that was the issuer's `data_directory` |
| [0830-admission-at-issuer-and-replicas](0830-admission-at-issuer-and-replicas.md) | Admission at the issuer and at the replicas' accept path |
| [0831-safe-identity-defaults](0831-safe-identity-defaults.md) | Safe defaults for logins and certificates |
| [0863-unknown-origins-fail-closed](0863-unknown-origins-fail-closed.md) | Unknown origins fail closed |
| [0951-new-hosts](0951-new-hosts.md) | What a new host costs |
| [1061-people-and-groups](1061-people-and-groups.md) | People log in as workloads with groups, under escaped names |
| [1093-keys-at-rest](1093-keys-at-rest.md) | Keys at rest |
| [1063-access-files](1063-access-files.md) | The access file: flat grants, checked in full before any write |
| [1439-recertified-key-from-the-future](1439-recertified-key-from-the-future.md) | Clients refused a ready replica after its clock was corrected |
| [1565-reissue-forgot-kept-authorities](1565-reissue-forgot-kept-authorities.md) | A reissue after a theft missed the CAs that a routine one had kept |
| [1566-routine-reissue-kept-pending-revocations](1566-routine-reissue-kept-pending-revocations.md) | A routine reissue kept an earlier one's pending revocations |
| [1567-repeated-enrollment-escaped-a-cutoff](1567-repeated-enrollment-escaped-a-cutoff.md) | A repeated enrollment escaped a cutoff |
| [1568-missing-groups-claim-escaped-a-block](1568-missing-groups-claim-escaped-a-block.md) | A token without its groups claim escaped a block |
| [1569-keys-under-a-revoked-ca-kept-voting](1569-keys-under-a-revoked-ca-kept-voting.md) | Signing keys under a revoked CA kept voting |
| [1570-killed-import-left-signing-keys](1570-killed-import-left-signing-keys.md) | A killed import left a copy of the signing keys |
| [1571-comment-line-became-the-passphrase](1571-comment-line-became-the-passphrase.md) | A comment line became the passphrase |
| [1572-device-login-without-pkce](1572-device-login-without-pkce.md) | A device login sent no PKCE challenge |
| [1573-wildcard-scope-was-one-key](1573-wildcard-scope-was-one-key.md) | A scope with a Vault wildcard was applied as one key |
| [1575-revoked-ca-displaced-from-the-epoch](1575-revoked-ca-displaced-from-the-epoch.md) | A revoked CA could be displaced from the epoch's list |
| [1576-pair-from-before-a-revocation](1576-pair-from-before-a-revocation.md) | A pair from before a revocation could still be installed |
| [1577-theft-runbooks-from-the-thiefs-side](1577-theft-runbooks-from-the-thiefs-side.md) | The theft runbooks from the thief's side |
| [1578-rebuilding-replica-knows-no-revocation](1578-rebuilding-replica-knows-no-revocation.md) | A rebuilding replica knows no revocation |
| [1580-rate-limit-preceded-revocations](1580-rate-limit-preceded-revocations.md) | A thief could delay its revocation with a rate limit |
| [1581-failed-reissue-left-revocations](1581-failed-reissue-left-revocations.md) | A failed reissue left the credentials in service pending |
| [1775-failed-reissue-was-publishable](1775-failed-reissue-was-publishable.md) | Another operator could publish a failed reissue |
| [1776-rolled-back-issuer-dated-a-retry-anew](1776-rolled-back-issuer-dated-a-retry-anew.md) | A rolled-back issuer dated a repeated enrollment anew |
| [1777-exposed-pair-was-forgotten-at-a-restart](1777-exposed-pair-was-forgotten-at-a-restart.md) | A restart forgot that a pair was exposed |
| [1780-rebuild-accepted-a-later-revoked-ca](1780-rebuild-accepted-a-later-revoked-ca.md) | A rebuild accepted a revoked CA that was later than the one in service |
| [1781-revocation-paid-for-two-signatures](1781-revocation-paid-for-two-signatures.md) | A revocation paid for two signature checks |
| [1783-omitted-group-escaped-its-block](1783-omitted-group-escaped-its-block.md) | A group that a login omitted escaped its block |
| [1785-unmarked-ca-displaced-after-a-restore](1785-unmarked-ca-displaced-after-a-restore.md) | A revoked CA could be displaced after a restore or the switch |
| [1787-installation-overtook-a-key-revocation](1787-installation-overtook-a-key-revocation.md) | A waiting installation overtook a key's revocation |
| [1788-operator-cutoff-was-30-days-off](1788-operator-cutoff-was-30-days-off.md) | A cutoff of operators was 30 days off |
| [1791-caveats-of-revocation](1791-caveats-of-revocation.md) | Which caveats of secrecy and revocation break the brief |
| [1792-renewed-operator-needed-revocation-quota](1792-renewed-operator-needed-revocation-quota.md) | A reissue could not revoke a renewed operator beyond the quota |
| [1707-cutoff-by-the-thief-of-a-ca](1707-cutoff-by-the-thief-of-a-ca.md) | The thief of a CA revoked all future operators (`fix4-23`) |
| [1708-scan-of-all-revoked-certificates](1708-scan-of-all-revoked-certificates.md) | Each revocation scanned all revoked certificates of its company (`fix4-22`) |
| [2004-clock-step-purged-tokens](2004-clock-step-purged-tokens.md) | A short clock step deleted unspent tokens (`core4-3`) |
| [2005-enrollment-while-clocks-were-ahead](2005-enrollment-while-clocks-were-ahead.md) | An enrollment while the clocks were ahead escapes a cutoff (`core4-2`, open) |
| [2700-approle](2700-approle.md) | AppRoles as ordinary values: exactly one spend per login, and the adoption of Vault's secret IDs |
| [2662-one-connection-to-an-issuer](2662-one-connection-to-an-issuer.md) | One connection to an issuer |
| [2760-independent-test-of-approles](2760-independent-test-of-approles.md) | An independent test of AppRoles: exactly once held, and seven defects around it |
| [2841-one-request-for-the-issuer-check](2841-one-request-for-the-issuer-check.md) | A login checks its issuer in one request, and does not take a slow cluster for a silent issuer |
| [3081-logins-were-admitted-at-their-deadline](3081-logins-were-admitted-at-their-deadline.md) | In a lasting excess of new hosts, the issuer now admits the newest first |
