package client_test

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

// runBeforeReply runs action once, before the first reply to a selected query leaves any replica.
func (c *testCluster) runBeforeReply(isSelected func(*wire.Query) bool, action func()) {
	runAction := sync.OnceFunc(action)
	c.SetScript(func(request *wire.ClientMessage, reply *wire.ReplicaMessage) *wire.ReplicaMessage {
		if replicatest.HasQuery(request, isSelected) {
			runAction()
		}
		return reply
	}, allMembers...)
}

func TestOriginIDInTrustFileDoesNotAffectDataKeys(t *testing.T) {
	c := startCluster(t)
	reader := c.openOperator(0)
	content, err := os.ReadFile(c.trustFile)
	require.NoError(t, err)
	c.trust, err = client.ParseTrust([]byte("origin_cluster_id = '" + strings.Repeat("ab", 32) + "'\n" + string(content)))
	require.NoError(t, err)
	c.requirePut(c.openOperator(0), "value")
	c.requireValue(reader, "value")
	c.requireValue(c.openOperator(0), "value")
}

var sharedRecipients = []envelope.Recipient{{Company: "org1", Role: pki.RoleIssuer}, {Company: "org2", Role: pki.RoleIssuer}, {Company: "org1", Role: pki.RoleRecovery}}

// installPartlyValidKey installs the next key of org1/default, with a wrap of another key for sharedRecipients[victimIndex].
func (c *testCluster) installPartlyValidKey(owner *client.Session, author pkitest.Key, victimIndex int) {
	info, err := owner.GetNamespace(c.ctx, "org1/default")
	require.NoError(c.t, err)
	id := envelope.DataKeyID{ClusterID: c.Genesis.ClusterID, Namespace: info.Name, Version: info.DataKeyVersion + 1}
	key, err := envelope.NewDataKey(rand.Reader)
	require.NoError(c.t, err)
	commitment := envelope.ComputeCommitment(id, key)
	install := &wire.InstallDataKey{Namespace: info.Name, AccessVersion: info.AccessVersion, PreviousVersion: info.DataKeyVersion, Commitment: commitment[:]}
	for index, wrappingKey := range []*envelope.PrivateWrappingKey{c.Companies[0].IssuerWrappingKey, c.Companies[1].IssuerWrappingKey, c.Companies[0].RecoveryWrappingKey} {
		wrappedKey, recipient := key, sharedRecipients[index]
		if index == victimIndex {
			wrappedKey[0]++
		}
		wrap, err := envelope.WrapDataKey(id, wrappedKey, recipient, wrappingKey.GetPublicKey())
		require.NoError(c.t, err)
		install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: id.Version, Company: recipient.Company, IsRecovery: recipient.Role == pki.RoleRecovery, Ciphertext: wrap})
	}
	c.executeOperation(author, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
}

func TestWriterUsesNoKeyThatSomeRecipientCannotUnwrap(t *testing.T) {
	for name, test := range map[string]struct {
		victimIndex     int
		expectedVersion uint64
	}{"valid": {-1, 1}, "own issuer": {0, 2}, "other issuer": {1, 2}, "recovery key": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			owner, writer, reader := c.openOperator(0), c.openWorkload(0), c.openWorkload(1)
			c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: writer.GetID(), Permission: client.PermissionPut},
				client.Grant{Grantee: "spiffe://org2.example/", Permission: client.PermissionReadPut}))
			c.installPartlyValidKey(owner, c.Companies[1].Issue(pki.RoleWorkload, "faulty", time.Now()), test.victimIndex)

			c.requirePut(writer, "value")
			c.requireValue(owner, "value")
			c.requireValue(reader, "value")
			c.requirePut(reader, "later")
			info, err := owner.GetNamespace(c.ctx, "org1/default")
			require.NoError(t, err)
			require.Equal(t, test.expectedVersion, info.DataKeyVersion)
			if _, err := owner.RewrapDataKeys(c.ctx, "org1/default", c.Companies[0].RecoveryWrappingKey.Encode()); test.victimIndex == 2 {
				require.ErrorContains(t, err, "skipped 1 of 2", "the recovery key opens the version that the writers used")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
