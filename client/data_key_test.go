package client_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestWrongKeyFromOneIssuerDoesNotEnterSharedCache(t *testing.T) {
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: grantee.GetID(), Permission: client.PermissionRead}))
	neighbor, err := grantee.GetClient().NewSession(client.SessionConfig{Credential: convertKey(c.Companies[0].Operator), IssuerAddress: c.getIssuerAddress(0)})
	require.NoError(t, err)

	// The scripted replicas make the issuer of org2, and nobody else, see another key.
	id := envelope.DataKeyID{ClusterID: c.Genesis.ClusterID, Namespace: "org1/default", Version: 1}
	wrongKey, err := envelope.NewDataKey(rand.Reader)
	require.NoError(t, err)
	wrap, err := envelope.WrapDataKey(id, wrongKey, envelope.Recipient{Company: "org2", Role: pki.RoleIssuer}, c.Companies[1].IssuerWrappingKey.GetPublicKey())
	require.NoError(t, err)
	commitment := envelope.ComputeCommitment(id, wrongKey)
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		result.Reset() // The stored keys of a prefetch must not be the right ones either.
		result.Code, result.Wraps = wire.Code_CODE_OK, &wire.WrappedDataKey{
			DataKey: &wire.DataKey{Version: 1, Commitment: commitment[:]}, Wraps: []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org2", Ciphertext: wrap}},
		}
		return read.Query.GetWraps().GetSubject().GetId() == grantee.GetID()
	}), allMembers...)

	_, err = grantee.Get(c.ctx, testKey)
	require.ErrorIs(t, err, client.ErrDataKey)
	c.requireValue(neighbor, "value")
}

func TestGranteeThatKeepsRevokingCannotStarveWriters(t *testing.T) {
	const writerCount, maxAttemptCount = 8, 3
	c := startCluster(t)
	owner, grantee := c.openOperator(0), c.Companies[1].Operator
	c.requirePut(owner, "value")
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}))

	// A revocation follows every answer about the data key, so each attempt meets a stale key.
	var revocationCount atomic.Uint64
	isDataKeyQuery := func(query *wire.Query) bool { return query.GetDataKeyStatus() != nil || query.GetNamespace() != nil }
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead().GetIncludesResults() && replicatest.HasQuery(request, isDataKeyQuery) {
			number := revocationCount.Add(1)
			revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: fmt.Sprint("spiffe://org2.example/heptad/operator/unrelated-", number)}}
			err := c.ExecuteBlock(0, operation.SignRequest(c.Genesis.ClusterID, grantee.Signer, &wire.RequestBody{
				SignerChain: grantee.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: number, DeadlineNs: time.Now().Add(time.Minute).UnixNano(),
				Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Revoke{Revoke: revoke}}}}),
			}))
			assert.NoError(t, err)
		}
		return reply
	}, allMembers...)
	initialCount := owner.GetClient().GetStatistics().WriteCount
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			_, err := owner.Put(c.ctx, testKey, []byte("later"))
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	require.LessOrEqual(t, owner.GetClient().GetStatistics().WriteCount-initialCount, uint64(writerCount*maxAttemptCount))
	c.requireValue(owner, "later")
}

func TestWritesOfOneHostInstallStaleKeyOnce(t *testing.T) {
	const writerCount = 16
	c := startCluster(t)
	owner := c.openOperator(0)
	require.NoError(t, owner.Prefetch(c.ctx))
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			_, err := owner.Put(c.ctx, testKey, []byte("value"))
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	require.EqualValues(t, writerCount, owner.GetClient().GetStatistics().WriteCount)
}

func TestLargeWriteInstallsKeyInAnotherRequest(t *testing.T) {
	c := startCluster(t)
	owner, value := c.openOperator(0), strings.Repeat("v", 64<<10)
	require.EqualValues(t, 1, c.requirePut(owner, value).Version)
	c.requireValue(c.openOperator(0), value)
	requests := c.ListExecutedRequests()
	require.Len(t, requests, 2)
	require.Less(t, len(requests[0].Encoded), len(value))
}

func TestS4TransactionChecksEachKeyInOneFrame(t *testing.T) {
	c := startCluster(t)
	owner, grant := c.openOperator(0), client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}
	var puts []client.Operation
	for _, namespace := range []string{"org1/a", "org1/b", "org1/c"} {
		c.requireWritten(owner.CreateNamespace(c.ctx, namespace, grant))
		puts = append(puts, client.NewPut(namespace+"/key", []byte("value")))
	}
	// A writer without the keys would read each namespace again, whatever its check had shown.
	writer := c.openOperator(0)
	c.requireWritten(writer.Commit(c.ctx, puts...))
	c.requireWritten(owner.RevokeGrant(c.ctx, "org1/c", grant.Grantee))
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetDataKeyStatus() != nil }) {
			// A slow member can still get the first commit's frame, which its prefetches may have shared.
			checks := slices.DeleteFunc(replicatest.DecodeReads(request.GetRead()), func(read *wire.Read) bool {
				return read.Query.GetCommitments().GetStoredKey() != ""
			})
			assert.Len(t, checks, len(puts))
		}
		return reply
	}, allMembers...)
	requestCount := len(c.ListExecutedRequests())
	// The condition fails the first attempt for good, whichever keys it uses.
	_, err := writer.Commit(c.ctx, append([]client.Operation{client.NewVersionCondition(testKey, 1)}, puts...)...)
	require.ErrorIs(t, err, client.ErrConflict)
	var transaction wire.Transaction
	require.NoError(t, transaction.UnmarshalVT(c.ListExecutedRequests()[requestCount].Body.Transaction))
	var versions []uint64
	for _, step := range transaction.Operations {
		if put := step.GetPut(); put != nil {
			versions = append(versions, put.DataKeyVersion)
		}
	}
	require.Equal(t, []uint64{1, 1, 2}, versions, "S4 violated: the replicas saw a value under a stale key")
}

func TestRollbackKeepsOnlyExplicitExpiry(t *testing.T) {
	c := startCluster(t)
	session, expiryTime := c.openOperator(0), time.Now().Add(time.Minute).UTC()
	c.requireWritten(session.Commit(c.ctx, client.NewPut(testKey, []byte("explicit")).WithExpiry(expiryTime),
		client.NewUpdateMetadata(testKey, client.MetadataUpdate{DeleteVersionAfter: new(time.Hour)}), client.NewPut(testKey, []byte("default"))))
	c.requireWritten(session.Rollback(c.ctx, testKey, 1))
	require.Equal(t, expiryTime, c.requireValue(session, "explicit").DeletionTime)
	c.requireWritten(session.Rollback(c.ctx, testKey, 2))
	secret := c.requireValue(session, "default")
	require.Equal(t, secret.CreatedAt.Add(time.Hour), secret.DeletionTime)
}

func TestCommitmentsBeyondLimitAreReadInParts(t *testing.T) {
	c := startCluster(t)
	owner, namespaces := c.openOperator(0), []string{"org1/a", "org1/b", "org1/c"}
	for _, namespace := range namespaces {
		c.requireWritten(owner.CreateNamespace(c.ctx, namespace))
		c.requireWritten(owner.Put(c.ctx, namespace+"/key", []byte("value")))
	}
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		result.Code, result.Commitments, result.OriginClusterId = wire.Code_CODE_LIMIT_EXCEEDED, nil, nil
		return len(read.Query.GetCommitments().GetNamespaces()) > 1
	}), allMembers...)
	require.NoError(t, c.openOperator(0).Prefetch(c.ctx, namespaces...))
}
