package client_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// installInvalidDataKey installs the next version of org1/default with wraps that no key opens.
func (c *testCluster) installInvalidDataKey(owner *client.Session) {
	info, err := owner.GetNamespace(c.ctx, "org1/default")
	require.NoError(c.t, err)
	install := &wire.InstallDataKey{Namespace: info.Name, AccessVersion: info.AccessVersion, PreviousVersion: info.DataKeyVersion, Commitment: []byte("commitment")}
	for _, isRecovery := range []bool{false, true} {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: info.DataKeyVersion + 1, Company: "org1", IsRecovery: isRecovery, Ciphertext: []byte("invalid")})
	}
	c.executeOperation(c.Companies[0].Operator, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
}

// executeOperation executes a step that package client would not send, or at a time of a script's choice.
func (c *testCluster) executeOperation(signer pkitest.Key, step *wire.Operation) {
	assert.NoError(c.t, c.ExecuteBlock(0, c.signOperation(signer, step)))
}

func (c *testCluster) signOperation(signer pkitest.Key, steps ...*wire.Operation) *operation.Request {
	sessionID := make([]byte, operation.SessionIDSize)
	rand.Read(sessionID)
	return operation.SignRequest(c.Genesis.ClusterID, signer.Signer, &wire.RequestBody{
		SignerChain: signer.Chain, SessionId: sessionID, RequestNumber: 1, DeadlineNs: time.Now().Add(time.Minute).UnixNano(),
		Transaction: wire.Encode(&wire.Transaction{Operations: steps}),
	})
}

// putUnderNewDataKey uses a revocation to make the current data key stale.
func (c *testCluster) putUnderNewDataKey(owner *client.Session, key string) {
	c.requireWritten(owner.RevokeWorkload(c.ctx, fmt.Sprintf("spiffe://org1.example/heptad/operator/unused-%d", c.Machine.GetHead().Sequence)))
	c.requireWritten(owner.Put(c.ctx, key, []byte("value")))
}

func TestFirstGrantCoversMoreVersionsThanOneRequestHolds(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	var grants []client.Grant
	for _, company := range c.Companies[1:] {
		grants = append(grants, client.Grant{Grantee: "spiffe://" + company.Name + ".example/", Permission: client.PermissionRead})
	}
	c.requirePut(owner, "oldest")
	for range wire.MaxPageCount / len(grants) {
		c.putUnderNewDataKey(owner, "org1/default/newest")
	}
	c.requireWritten(owner.Grant(c.ctx, "org1/default", grants...))
	c.requireValue(reader, "oldest")
	secret, err := reader.Get(c.ctx, "org1/default/newest")
	require.NoError(t, err)
	require.Equal(t, "value", string(secret.Value))
}

func TestInvalidDataKeyVersionBlocksNeitherGrantNorRewrap(t *testing.T) {
	c := startCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	grant := client.Grant{Grantee: reader.GetID(), Permission: client.PermissionRead}
	c.requirePut(owner, "before")
	c.installInvalidDataKey(owner)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", grant))
	c.requireValue(reader, "before")
	c.putUnderNewDataKey(owner, "org1/default/after")
	_, err := reader.Get(c.ctx, "org1/default/after")
	require.NoError(t, err)

	for _, recoveryKey := range [][]byte{nil, c.Companies[0].RecoveryWrappingKey.Encode()} {
		versionCount, err := owner.RewrapDataKeys(c.ctx, "org1/default", recoveryKey)
		require.ErrorIs(t, err, client.ErrDataKey)
		require.ErrorContains(t, err, "version=2")
		require.EqualValues(t, 2, versionCount)
	}
}
