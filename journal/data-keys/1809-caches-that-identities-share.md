# The caches that identities share

Entry 1465 was a cache hit that skipped its caller's authorization. This lists the other shared caches of the client, the agent, the CSI provider and the issuer, from reading their maps and their users.
I found no further unauthorized hit. None of them holds a plaintext value or a read's result for another session.

| Cache | Shared by | What authorizes a hit | Test |
|---|---|---|---|
| `Client`: data keys, with their prefetches and hinted fetches | All sessions, so all workloads of an agent and all pods of a CSI provider | The session's own verified read of the value, and `authorizeValue` if the value may predate its grant. A write, grant or rewrap first reads the scope as that session. A backup's key needs an operator of the owner, and its read of the commitment | `TestCachedDataKeyDecryptsNothingOutsideCallersGrants`, `testSharedDataKeyCache`, `TestReadersDecryptExactlyWhatModelPredicts`; for what enters it, `TestWrongKeyFromOneIssuerDoesNotEnterSharedCache` |
| `Client`: timeouts of missing wraps | The sessions of one company | It only shortens a wait | `TestTimeoutOfOneMissingWrapEndsNoWaitForAnother` |
| `Client`: connections to replicas and issuers | All sessions | Each read names its session, and each write and issuer call carries its own credential | `TestR1SessionsShareConnectionsButNotIdentity` |
| Agent: sessions of logins | Logins with the same ID and groups | The issuer verifies every login's JWT, and the agent checks the shared session's admission | `TestLoginsWithDifferentGroupsShareNoSession` |
| Agent: sessions of batch tokens | Tokens with the same credential | The key is the digest of the credential that the token has sealed, and each request opens its token first | `testBatchTokens` |
| CSI provider: sessions | Volumes with the same JWT and role | The key is the digest of the whole JWT. The replicas authorize each read | `testCachedSessions`, which now also presents the cached claims without their signature |
| Issuer: unwrapped keys | All callers | It is consulted only with the wraps that a quorum has just returned for that caller | `TestUnwrapFollowsTheClustersVerdictOnTheCaller`, which now also denies a key that is cached |
| Issuer: verdicts on tokens' creators | The tokens of one call | It ends with the call | `TestTokenIsRefusedOnceItsOperatorIsRevoked` |
| Issuer: providers' public keys | The logins of one provider | Each JWT is verified, and its rule applied | `TestKeyCacheBoundsLoadsAndKeyAge`, `TestNewRulesShareDiscoveredKeysAndCheckTheirFiles` |

`scopeAuthorizations` belongs to one session, and the agent's feeds to one subscription. I did not review the replica's caches.
