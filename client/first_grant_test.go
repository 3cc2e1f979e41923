package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

var companyGrant = client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionRead}

func TestRejectedFirstGrantSendsNoWrap(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	c.requirePut(owner, "value")
	for first := 0; first < wire.MaxPrincipalCount; first += client.MaxTransactionOperations {
		var grants []client.Grant
		for index := range client.MaxTransactionOperations {
			grants = append(grants, client.Grant{Grantee: fmt.Sprint("spiffe://org1.example/", first+index), Permission: client.PermissionRead})
		}
		c.requireWritten(owner.Grant(c.ctx, "org1/default", grants...))
	}
	result, err := owner.Grant(c.ctx, "org1/default", companyGrant)
	require.ErrorIs(t, err, client.ErrRejected)
	require.NotNil(t, result.Receipt, "the replicas have seen the request")
	require.Zero(t, c.countSentWraps("org2"))
}

func TestFirstGrantWithUnknownOutcomeSendsNoWrapUntilItIsRepeated(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "earlier")
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	isGrant := func(body *wire.RequestBody) bool {
		return bytes.Contains(body.Transaction, []byte(companyGrant.Grantee))
	}
	c.SetScript(c.EditWrites(isGrant, func(*wire.ClientMessage, *wire.ReplicaMessage) *wire.ReplicaMessage {
		cancel()
		return nil
	}), allMembers...)
	_, err := owner.Grant(ctx, "org1/default", companyGrant)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Zero(t, c.countSentWraps("org2"))

	c.SetScript(nil, allMembers...)
	c.requireWritten(owner.Put(c.ctx, "org1/default/later", []byte("value")))
	_, err = reader.Get(c.ctx, "org1/default/later")
	require.NoError(t, err, "a write after the grant needs no further wrap")
	c.requireWritten(owner.Grant(c.ctx, "org1/default", companyGrant))
	c.requireValue(reader, "earlier")

	wrapCount := c.countSentWraps("org2")
	c.requireWritten(owner.Grant(c.ctx, "org1/default", companyGrant))
	require.Equal(t, wrapCount, c.countSentWraps("org2"))
}

// grantBeforeWraps grants org1/default to org2, and returns a function that saves org2's wrap of version 1.
func (c *testCluster) grantBeforeWraps() (saveWrap func()) {
	c.grantWithoutWraps("org1/default", companyGrant.Grantee)
	id := envelope.DataKeyID{ClusterID: c.Genesis.ClusterID, Namespace: "org1/default", Version: 1}
	key := c.openSentWraps("org1", c.Companies[0].IssuerWrappingKey)[1]
	recipient := envelope.Recipient{Company: "org2", Role: pki.RoleIssuer}
	wrap, err := envelope.WrapDataKey(id, key, recipient, c.Companies[1].IssuerWrappingKey.GetPublicKey())
	require.NoError(c.t, err)
	wraps := []*wire.KeyWrap{{DataKeyVersion: 1, Company: "org2", Ciphertext: wrap}}
	repair := &wire.Operation_RepairWraps{RepairWraps: &wire.RepairWraps{Namespace: id.Namespace, Wraps: wraps}}
	return func() { c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: repair}) }
}

func TestReadBetweenGrantAndItsWrapsWaits(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	saveWrap := c.grantBeforeWraps()
	var timer atomic.Pointer[time.Timer]
	c.runBeforeReply(func(query *wire.Query) bool { return query.GetWraps() != nil }, func() {
		timer.Store(time.AfterFunc(100*time.Millisecond, saveWrap))
	})
	c.requireValue(reader, "value")
	require.False(t, timer.Load().Stop())
}

func TestLateAnswerOfMissingWrapEndsNoWait(t *testing.T) {
	t.Parallel()
	const missingWrapTimeout = 3 * time.Second
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	saveWrap := c.grantBeforeWraps()
	// The reader takes the issuer's answer only together with the commitment.
	c.runBeforeReply(func(query *wire.Query) bool { return len(query.GetCommitments().GetVersions()) == 1 }, func() {
		time.Sleep(missingWrapTimeout)
		saveWrap()
	})
	c.requireValue(reader, "value")
}

// openSentWraps returns, by version, the keys of org1/default that privateKey opens in any executed request.
func (c *testCluster) openSentWraps(company string, privateKey *envelope.PrivateWrappingKey) map[uint64]envelope.DataKey {
	keys, commitments := map[uint64]envelope.DataKey{}, map[uint64][]byte{}
	for _, request := range c.ListExecutedRequests() {
		var transaction wire.Transaction
		require.NoError(c.t, transaction.UnmarshalVT(request.Body.Transaction))
		for _, step := range transaction.Operations {
			if install := step.GetInstallDataKey(); install != nil {
				commitments[install.PreviousVersion+1] = install.Commitment
			}
			for _, wrap := range listWraps(step) {
				id := envelope.DataKeyID{ClusterID: c.Genesis.ClusterID, Namespace: "org1/default", Version: wrap.DataKeyVersion}
				if key, err := privateKey.UnwrapDataKey(id, envelope.Recipient{Company: company, Role: pki.RoleIssuer}, wrap.Ciphertext, commitments[id.Version]); err == nil {
					keys[id.Version] = key
				}
			}
		}
	}
	return keys
}

func TestFirstGrantFollowsConcurrentPublication(t *testing.T) {
	c := startCluster(t)
	c.requirePut(c.openOperator(0), "earlier")
	grantee, replacedKey := c.Companies[1], c.Companies[1].IssuerWrappingKey
	publishedKey, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	pair, err := grantee.Root.IssueKeyPair(pki.RoleIssuer, "", grantee.GenerateKey(), pki.NewValidity(time.Now(), time.Hour, time.Hour))
	require.NoError(t, err)
	credential, err := membership.NewCredential(pair)
	require.NoError(t, err)
	publish := &wire.PublishWrappingKeys{IssuerKey: envelope.SignWrappingKey(credential, publishedKey.GetPublicKey())}

	// The owner has a data key to fetch while it holds the grantee's earlier wrapping key.
	c.putUnderNewDataKey(c.openOperator(0), testKey)
	owner := c.openOperator(0)
	isFirstVersion := func(query *wire.Query) bool { return query.GetWraps().GetDataKeyVersion() == 1 }
	c.runBeforeReply(isFirstVersion, func() {
		c.executeOperation(grantee.Operator, &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: publish}})
	})
	c.requireWritten(owner.Grant(c.ctx, "org1/default", companyGrant))
	c.requirePut(owner, "later")
	require.Len(t, c.openSentWraps("org2", publishedKey), 3)
	require.NotContains(t, c.openSentWraps("org2", replacedKey), uint64(3))
}

func TestRewrapSavesNewestVersionsFirstAndReadsThemConcurrently(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	for range issuerapi.MaxBatchSize + 1 {
		c.putUnderNewDataKey(owner, testKey)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	// The read of version 2 is answered only once that of version 3 has been sent, and that of version 1 never.
	var hasConcurrentRead atomic.Bool
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		hasVersion := func(version uint64) bool {
			return replicatest.HasQuery(request, func(query *wire.Query) bool { return query.GetWraps().GetDataKeyVersion() == version })
		}
		if hasVersion(3) {
			hasConcurrentRead.Store(true)
		}
		if hasVersion(1) {
			cancel()
		}
		if ctx.Err() != nil || hasVersion(2) && !hasConcurrentRead.Load() {
			return nil
		}
		return reply
	}, allMembers...)
	wrapCount := c.countSentWraps("org1")
	_, err := owner.RewrapDataKeys(ctx, "org1/default", c.Companies[0].RecoveryWrappingKey.Encode())
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, wrapCount+2*issuerapi.MaxBatchSize, c.countSentWraps("org1"))
}
