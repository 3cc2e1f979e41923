package pkitest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

func TestClusterDependsOnlyOnOptions(t *testing.T) {
	first, second := NewCluster(Options{Seed: 1, MemberCount: 7}), NewCluster(Options{Seed: 1, MemberCount: 7})
	require.Equal(t, first.Genesis.Encoded, second.Genesis.Encoded)
	require.NotEqual(t, first.Genesis.ClusterID, NewCluster(Options{Seed: 2, MemberCount: 7}).Genesis.ClusterID)

	now := first.Time.Add(1000 * time.Hour)
	key := first.Companies[3].Issue(pki.RoleWorkload, "web", now)
	require.Equal(t, key.Chain.Certificates, second.Companies[3].Issue(pki.RoleWorkload, "web", now).Chain.Certificates)
	identity, err := first.Genesis.Epoch.VerifyChain(key.Chain, now, pki.RoleWorkload)
	require.NoError(t, err)
	require.Equal(t, key.Identity, identity)
}
