package client_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/envelope"
	"github.com/rivenmoor/heptad/internal/knownbugtest"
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

func TestRewrapSkipsKeyThatGranteeHasReplaced(t *testing.T) {
	c := startCluster(t)
	owner := c.openOperator(0)
	replacement, err := envelope.NewPrivateWrappingKey(rand.Reader)
	require.NoError(t, err)
	c.wrappingKeyFile = slices.Concat(replacement.Encode(), c.Companies[1].IssuerWrappingKey.Encode())
	c.requireWritten(owner.Grant(c.ctx, "org1/default", client.Grant{Grantee: c.openWorkload(1).GetID(), Permission: client.PermissionRead}))
	c.requirePut(owner, "value")
	expectedCount := c.countSentWraps("org2")
	_, err = owner.RewrapDataKeys(c.ctx, "org1/default", nil)
	require.NoError(t, err)
	actualCount := c.countSentWraps("org2")
	knownbugtest.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expectedCount, actualCount) })
}
