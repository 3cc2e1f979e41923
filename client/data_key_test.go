package client_test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/pki"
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
	replaceKey := editResult(func(_ *wire.ReadRequest, result *wire.QueryResult) {
		result.Code, result.Wraps = wire.Code_CODE_OK, &wire.WrappedDataKey{
			DataKey: &wire.DataKey{Version: 1, Commitment: commitment[:]}, Wraps: []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org2", Ciphertext: wrap}},
		}
	})
	c.setScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if request.GetRead().GetQuery().GetWraps().GetSubject().GetId() == grantee.GetID() {
			return replaceKey(request, reply)
		}
		return reply
	}, 0, 1, 2, 3, 4, 5, 6)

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
	c.setScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if read := request.GetRead(); read.GetIncludesResult() && (read.Query.GetDataKeyStatus() != nil || read.Query.GetNamespace() != nil) {
			number := revocationCount.Add(1)
			revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: fmt.Sprint("spiffe://org2.example/unrelated-", number)}}
			_, err := c.executeRequest(operation.SignRequest(c.Genesis.ClusterID, grantee.Signer, &wire.RequestBody{
				SignerChain: grantee.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: number, DeadlineNs: time.Now().Add(time.Minute).UnixNano(),
				Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Revoke{Revoke: revoke}}}}),
			}).Encoded)
			assert.NoError(t, err)
		}
		return reply
	}, 0, 1, 2, 3, 4, 5, 6)
	initialSequence := c.machine.GetHead().Sequence
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			_, err := owner.Put(c.ctx, testKey, []byte("later"))
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	blockCount := c.machine.GetHead().Sequence - initialSequence
	require.LessOrEqual(t, int(blockCount)-int(revocationCount.Load()), writerCount*maxAttemptCount)
	c.requireValue(owner, "later")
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
