package client_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestRewrapRefusesPublishedKeyThatIssuerHasReplaced(t *testing.T) {
	for _, name := range []string{"stolen", "lost"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.requirePut(c.openOperator(0), "value")
			replacement, err := envelope.NewPrivateWrappingKey(rand.Reader)
			require.NoError(t, err)
			c.wrappingKeyFile = replacement.Encode()
			recoveryKeys := [][]byte{c.Companies[0].RecoveryWrappingKey.Encode()}
			if name == "stolen" {
				c.wrappingKeyFile, recoveryKeys = slices.Concat(c.wrappingKeyFile, c.Companies[0].IssuerWrappingKey.Encode()), append(recoveryKeys, nil)
			}
			delete(c.issuerAddresses, 0)
			owner, sequence := c.openOperator(0), c.Machine.GetHead().Sequence
			for _, recoveryKey := range recoveryKeys {
				_, err = owner.RewrapDataKeys(c.ctx, "org1/default", recoveryKey)
				require.ErrorIs(t, err, client.ErrInvalid)
				require.ErrorContains(t, err, "publish-keys")
			}
			require.Equal(t, sequence, c.Machine.GetHead().Sequence)
		})
	}
}

// startUpgradedCluster lets org2 publish a key under the rules of the second release, which could reinstate it.
func startUpgradedCluster(t *testing.T) (c *testCluster, publish *wire.Operation) {
	c = startCluster(t)
	publish = c.buildPublication(c.Companies[1].IssuerWrappingKey)
	header := operation.BlockHeader{Sequence: 1, Parent: c.Machine.GetHead().Digest, Time: time.Now().UnixNano(), Rules: rules.Revision1}
	_, err := c.Machine.Execute(operation.NewBlock(header, []*operation.Request{c.signOperation(c.Companies[1].Operator, publish)}))
	require.NoError(t, err)
	require.NoError(t, c.ExecuteBlock(0))
	return c, publish
}

// buildPublication makes wrappingKey that of org2's issuer.
func (c *testCluster) buildPublication(wrappingKey *envelope.PrivateWrappingKey) *wire.Operation {
	return c.buildMemberPublication(1, wrappingKey)
}

func (c *testCluster) buildMemberPublication(member int, wrappingKey *envelope.PrivateWrappingKey) *wire.Operation {
	t, grantee := c.t, c.Companies[member]
	pair, err := grantee.Root.IssueKeyPair(pki.RoleIssuer, "", grantee.GenerateKey(), pki.NewValidity(time.Now(), time.Hour, time.Hour))
	require.NoError(t, err)
	credential, err := membership.NewCredential(pair)
	require.NoError(t, err)
	key := envelope.SignWrappingKey(credential, wrappingKey.GetPublicKey())
	return &wire.Operation{Kind: &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: &wire.PublishWrappingKeys{IssuerKey: key}}}
}

// The grant precedes the value, so the grantee is a complete recipient.
func TestRewrapSendsNothingToReinstatedKeyOfExistingGrantee(t *testing.T) {
	c, _ := startUpgradedCluster(t)
	owner := c.openOperator(0)
	replacement, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", companyGrant))
	c.requirePut(owner, "value")
	expectedCount := c.countSentWraps("org2")
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.ErrorIs(t, err, client.ErrDataKey)
	require.Equal(t, expectedCount, c.countSentWraps("org2"))

	c.executeOperation(c.Companies[1].Operator, c.buildPublication(replacement))
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.NoError(t, err)
	c.wrappingKeyFile = replacement.Encode()
	c.requireValue(c.openWorkload(1), "value")
}

func TestRewrapSkipsKeyThatGranteeHasReplaced(t *testing.T) {
	c, publish := startUpgradedCluster(t)
	owner, reader := c.openOperator(0), c.openWorkload(1)
	c.requirePut(owner, "value")
	_, err := owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: reader.GetID(), Permission: client.PermissionRead})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "org2 has not run `heptad company publish-keys`")
	ownWrapCount := c.countSentWraps("org1")
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.ErrorIs(t, err, client.ErrDataKey)
	require.ErrorContains(t, err, "org2 has not run `heptad company publish-keys`")
	require.Zero(t, c.countSentWraps("org2"))
	require.Greater(t, c.countSentWraps("org1"), ownWrapCount)

	c.executeOperation(c.Companies[1].Operator, publish)
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.NoError(t, err)
	c.requireValue(reader, "value")
}

// The issuer confirms the key, as it does if that precedes its replacement in a key file of an earlier release.
func TestRewrapSkipsOwnKeyThatEarlierReleaseMayHaveReinstated(t *testing.T) {
	c, publish := startUpgradedCluster(t)
	owner := c.openOperator(1)
	c.requireWritten(owner.Put(c.ctx, "org2/default/key", []byte("value")))
	previousCount := c.countSentWraps("org2")
	_, err := owner.RewrapDataKeys(c.ctx, "org2/default", nil)
	require.ErrorContains(t, err, "org2 has not run `heptad company publish-keys`")
	require.Equal(t, previousCount+1, c.countSentWraps("org2"), "expected only the recovery key's wrap")

	c.executeOperation(c.Companies[1].Operator, publish)
	_, err = owner.RewrapDataKeys(c.ctx, "org2/default", nil)
	require.NoError(t, err)
}

func TestWriterSkipsKeyThatEarlierReleaseReinstated(t *testing.T) {
	c, publish := startUpgradedCluster(t)
	owner := c.openOperator(0)
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionReadWrite}))
	c.requirePut(owner, "value")
	_, err := c.openWorkload(1).Get(c.ctx, testKey) // Its issuer has only the unconfirmed key.
	require.ErrorIs(t, err, client.ErrDataKey)

	unconfirmed := c.openOperator(1)
	grant := client.Grant{Grantee: owner.GetID(), Permission: client.PermissionWrite}
	c.requireWritten(unconfirmed.Grant(c.ctx, "org2/default", grant))
	for key, writer := range map[string]*client.Session{testKey: unconfirmed, "org2/default/key": owner} {
		_, err = writer.Put(c.ctx, key, []byte("other"))
		require.ErrorContains(t, err, "org2 has not run `heptad company publish-keys`")
	}
	c.executeOperation(c.Companies[1].Operator, publish)
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.NoError(t, err)
	c.requireValue(c.openWorkload(1), "value")
}
