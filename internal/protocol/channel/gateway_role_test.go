package channel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGatewayCertificateOpensNoSession(t *testing.T) {
	clusterID, members := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList
	hostKey, gateway := generateHostKey(), testCluster.Companies[2].Issue(pki.RoleGateway, "", time.Now())
	_, err := members.VerifyChain(gateway.Chain, time.Now(), pki.RoleGateway)
	require.NoError(t, err)

	_, err = firstConnection.VerifySession(clusterID, members, nil, &wire.OpenSession{
		Chain: gateway.Chain, Signature: EndorseHostKey(clusterID, gateway.Credential, hostKey.GetPublicKey()),
		Host: firstConnection.SignConnection(clusterID, hostKey),
	}, time.Now())
	require.ErrorIs(t, err, pki.ErrWrongRole)
}
