# Journal: Agent

The Vault API and its tokens. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [0030-vault-agent](0030-vault-agent.md) | The agent's identities and tokens |
| [0086-agent-and-feature-timing](0086-agent-and-feature-timing.md) | The agent against Vault, and the slowest commands |
| [0135-agent-isolation](0135-agent-isolation.md) | Isolating the agent's workloads |
| [0136-agent-identities](0136-agent-identities.md) | The agent's credential files, logins and health |
| [0331-patch-inherited-an-imported-expiry](0331-patch-inherited-an-imported-expiry.md) | A patch inherited an imported expiry |
| [0339-agent-closed-before-answering](0339-agent-closed-before-answering.md) | The agent closed connections before their writes had an outcome |
| [0341-recreated-subdirectory-kept-tokens](0341-recreated-subdirectory-kept-tokens.md) | A recreated subdirectory kept its tokens |
| [0345-leaked-connections-locked-the-agent](0345-leaked-connections-locked-the-agent.md) | Leaked connections locked everyone out of the agent |
| [0346-logins-shared-one-queue](0346-logins-shared-one-queue.md) | All logins shared one queue |
| [0347-patches-bypassed-the-byte-budget](0347-patches-bypassed-the-byte-budget.md) | Patches bypassed the byte budget |
| [0349-login-failed-during-a-restore](0349-login-failed-during-a-restore.md) | With `jwt_file`, long-running commands exited during a restore |
| [0354-unlisted-differences-from-vault](0354-unlisted-differences-from-vault.md) | Unlisted differences from Vault |
| [0361-login-used-a-leafs-first-chain](0361-login-used-a-leafs-first-chain.md) | Certificate login used a leaf's first chain |
| [0362-eighth-renewal-ended-a-token](0362-eighth-renewal-ended-a-token.md) | The eighth renewal ended a certificate login's token |
| [0443-forged-claims-filled-login-queues](0443-forged-claims-filled-login-queues.md) | Forged claims could get the agent's logins refused |
| [0449-next-certificate-revived-tokens](0449-next-certificate-revived-tokens.md) | A workload's next certificate revived the tokens of its revoked one |
| [0450-file-returned-to-own-renewal](0450-file-returned-to-own-renewal.md) | The agent ignored a credential file that returned to its own renewal |
| [0453-mounts-of-a-removed-company](0453-mounts-of-a-removed-company.md) | The agent lost the mounts of a removed company |
| [0455-later-logins-over-a-slow-link](0455-later-logins-over-a-slow-link.md) | Over a round trip of 1 s, a session never logged in again |
| [0456-revocation-ended-a-new-login](0456-revocation-ended-a-new-login.md) | The verdict on a revoked certificate ended a login with its successor |
| [0457-forged-logins-stalled-a-queue](0457-forged-logins-stalled-a-queue.md) | Forged logins stalled the agent's queue by waiting for a key load |
| [0459-late-revocation-ends-file-tokens](0459-late-revocation-ends-file-tokens.md) | File tokens outlived a revocation that the agent had missed |
| [0464-agent-started-without-a-quorum](0464-agent-started-without-a-quorum.md) | With `jwt_file`, an agent that started in an outage exited |
| [0600-file-tokens-keep-verified-fingerprints](0600-file-tokens-keep-verified-fingerprints.md) | File tokens outlived a new root, an untraced series and their 65th certificate |
| [0601-forged-jwts-and-new-key](0601-forged-jwts-and-new-key.md) | Forged JWTs could get a login under a provider's new key refused |
| [0602-restore-denied-logins](0602-restore-denied-logins.md) | With `jwt_file`, a restore ended `sync` and `kv watch` as "denied" |
| [0606-restore-dropped-workloads-with-invalid-files](0606-restore-dropped-workloads-with-invalid-files.md) | At a restore, the agent dropped a workload whose credential file was invalid |
| [0609-token-file-kept-an-ended-token](0609-token-file-kept-an-ended-token.md) | The token file kept a token that had ended |
| [0700-briefly-missing-jwt-file](0700-briefly-missing-jwt-file.md) | `sync` and `kv watch` exited if their `jwt_file` was briefly missing |
| [0701-poll-of-long-lineages](0701-poll-of-long-lineages.md) | The poll skipped an idle token that had outlasted over 64 certificates |
| [0703-poll-over-a-slow-link](0703-poll-over-a-slow-link.md) | A poll of 1,000 idle tokens took over a minute at a round trip of 100 ms |
| [0705-child-of-revoked-token-after-restore](0705-child-of-revoked-token-after-restore.md) | After a restore, the child of a revoked token worked again |
| [0706-native-version-in-a-put-response](0706-native-version-in-a-put-response.md) | The agent answered a put with another write's version number |
| [0711-empty-jwt-file-at-a-restore](0711-empty-jwt-file-at-a-restore.md) | `sync` and `kv watch` exited if their `jwt_file` was empty during a restore |
| [0712-bursts-of-a-starved-agent](0712-bursts-of-a-starved-agent.md) | Two tests of the agent failed with 429 on oversubscribed cores |
| [0714-mass-renewal-at-agent](0714-mass-renewal-at-agent.md) | A renewal of 1,000 certificate files stalled a renewed workload's requests |
| [0851-agent-versions-and-conditions](0851-agent-versions-and-conditions.md) | The agent's version numbers and conditions |
| [1090-batch-tokens](1090-batch-tokens.md) | Several agents behind one Service |
| [1241-grouped-token-checks](1241-grouped-token-checks.md) | Agents' polls exhausted a low request quota |
| [1515-event-type-from-later-metadata](1515-event-type-from-later-metadata.md) | An event's type came from later metadata (`agent-2`) |
| [1516-purges-of-deleted-namespace](1516-purges-of-deleted-namespace.md) | A subscription lost the purges of a deleted namespace (`followup-4`) |
| [1526-scan-omitted-granted-scopes](1526-scan-omitted-granted-scopes.md) | `SCAN` of a company omitted the caller's prefixes and keys (`followup-5`) |
| [1527-watches-of-one-workload](1527-watches-of-one-workload.md) | One workload took all of an agent's watches (`soak-3`) |
| [1528-memory-of-a-patch](1528-memory-of-a-patch.md) | One patch took 2.7 GiB (`soak-6`) |
| [1529-logins-held-all-connections](1529-logins-held-all-connections.md) | Waiting logins held all of the agent's connections |
| [1533-subscriptions-scan-all-scopes](1533-subscriptions-scan-all-scopes.md) | Idle subscriptions scan every scope (`soak-4`, open) |
| [1534-events-dropped-by-any-denial](1534-events-dropped-by-any-denial.md) | Any denial of a key's metadata dropped its events |
| [1481-a-scan-skipped-a-narrowed-grant](1481-a-scan-skipped-a-narrowed-grant.md) | A scan skipped a narrowed grant |
| [1482-a-feed-misses-a-short-lived-namespace](1482-a-feed-misses-a-short-lived-namespace.md) | A feed misses a short-lived namespace |
| [1803-deletions-between-two-polls](1803-deletions-between-two-polls.md) | A subscription stayed open after it had missed a namespace |
| [1804-rotation-time-of-a-copy](1804-rotation-time-of-a-copy.md) | A first grant moved `last_vault_rotation` |
| [1825-grantee-index](1825-grantee-index.md) | Idle subscriptions scanned every scope (`soak-4`) |
| [1828-forged-logins-closed-connections](1828-forged-logins-closed-connections.md) | Forged logins could get a valid login's connection closed |
| [1829-polls-of-several-agents](1829-polls-of-several-agents.md) | Several agents' polls exhausted the request quota |
| [1830-large-lists](1830-large-lists.md) | Large lists of several workloads exhausted the agent's memory |
| [1790-token-wrote-after-its-certificates-revocation](1790-token-wrote-after-its-certificates-revocation.md) | A token could write for a second after its certificate's revocation |
| [1833-event-backlog](1833-event-backlog.md) | One workload's event subscriptions exhausted the agent's memory |
| [1811-a-list-missed-a-replaced-grant](1811-a-list-missed-a-replaced-grant.md) | A company's list omitted a namespace whose grant was replaced |
| [1921-a-list-exhausted-the-request-quota](1921-a-list-exhausted-the-request-quota.md) | A company's list exhausted the request quota |
| [2040-a-list-missed-a-grant-that-was-replaced-twice](2040-a-list-missed-a-grant-that-was-replaced-twice.md) | A company's list omitted the keys of a grant that was replaced twice |
| [2100-a-list-failed-during-other-removals](2100-a-list-failed-during-other-removals.md) | A company's list returned 503 while another identity's grants were removed |
| [2101-a-subscription-did-not-wait-for-the-quota](2101-a-subscription-did-not-wait-for-the-quota.md) | An event subscription returned 429 under a low request quota |
| [2141-a-poll-closed-its-own-subscription](2141-a-poll-closed-its-own-subscription.md) | Under a low request quota, a subscription's own poll closed it |
| [2012-patch-reported-a-wrong-version](2012-patch-reported-a-wrong-version.md) | The first patch after a restore reported a wrong version (`client4-4`) |
| [2900-transit](2900-transit.md) | Transit: authorization by the caller's read, a sampled limit of nonces, and Vault's formats |
| [2901-certificates](2901-certificates.md) | Certificates: a new intermediate, lifetimes without revocation, and roles compared with Vault's |
| [2960-test-of-transit](2960-test-of-transit.md) | A test of transit and certificates: both systems rotated an imported key, and three smaller bugs |
| [2960-test-of-transit](2960-test-of-transit.md) | A test of transit: both systems rotated an imported key, and three smaller bugs |
| [2920-database-leases](2920-database-leases.md) | The order of steps, the locks and the names that keep a database user from outliving its lease |
| [2980-test-of-database-leases](2980-test-of-database-leases.md) | A test of database leases: a full quota, locks, memberships and a rollback let users outlive their leases |
