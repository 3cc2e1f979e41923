package channel

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	testCluster      = pkitest.NewCluster(pkitest.Options{Time: time.Now()})
	firstConnection  = Exporter(bytes.Repeat([]byte{1}, 32))
	secondConnection = Exporter(bytes.Repeat([]byte{2}, 32))
)

// generateHostKey returns a new Ed25519 key.
func generateHostKey() signature.Signer {
	return testCluster.Companies[0].Issue(pki.RoleReplicaSigning, "", time.Now()).Signer
}

func TestSessionIsValidOnlyOnItsConnection(t *testing.T) {
	clusterID, members, company := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList, testCluster.Companies[2]
	host := generateHostKey()
	message := firstConnection.SignSession(clusterID, 1, company.Operator.Credential, host)

	identity, err := firstConnection.VerifySession(clusterID, members, nil, message, time.Now())
	require.NoError(t, err)
	require.Equal(t, 2, identity.Member)
	_, err = secondConnection.VerifySession(clusterID, members, nil, message, time.Now())
	require.ErrorIs(t, err, ErrInvalidSession)
	_, err = firstConnection.VerifySession(wire.Digest{1}, members, nil, message, time.Now())
	require.ErrorIs(t, err, ErrInvalidSession)
	_, err = firstConnection.VerifySession(clusterID, members, nil, firstConnection.SignSession(clusterID, 1, company.ActiveKey.Credential, host), time.Now())
	require.ErrorIs(t, err, pki.ErrWrongRole)
	_, err = firstConnection.VerifySession(clusterID, members, nil, nil, time.Now())
	require.ErrorIs(t, err, pki.ErrMalformedChain)
}

func TestRecordedSessionProofCannotBeReused(t *testing.T) {
	clusterID, members, operator := testCluster.Genesis.ClusterID, testCluster.Genesis.Epoch.MemberList, testCluster.Companies[2].Operator
	key, verifier := generateHostKey(), signature.NewVerifier(16)
	verifyProof := func(exporter Exporter, host *wire.HostProof) error {
		message := &wire.OpenSession{Chain: operator.Chain, Signature: EndorseHostKey(clusterID, operator.Credential, key.GetPublicKey()), Host: host}
		_, err := exporter.VerifySession(clusterID, members, verifier, message, time.Now())
		return err
	}
	recorded, foreign := firstConnection.SignConnection(clusterID, key), secondConnection.SignConnection(clusterID, generateHostKey())
	require.NoError(t, verifyProof(firstConnection, recorded))
	for _, host := range []*wire.HostProof{nil, recorded, foreign, {PublicKey: recorded.PublicKey, Signature: foreign.Signature}} {
		require.ErrorIs(t, verifyProof(secondConnection, host), ErrInvalidSession)
	}
	require.NoError(t, verifyProof(secondConnection, secondConnection.SignConnection(clusterID, key)))
}

func FuzzVerifySession(fuzz *testing.F) {
	cluster, conn := pkitest.NewCluster(pkitest.Options{}), firstConnection
	operator := cluster.Companies[2].Operator
	fuzz.Add(wire.Encode(conn.SignSession(cluster.Genesis.ClusterID, 1, operator.Credential, cluster.Companies[0].ActiveKey.Signer)))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var message wire.OpenSession
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		if identity, err := conn.VerifySession(cluster.Genesis.ClusterID, cluster.Genesis.Epoch.MemberList, nil, &message, cluster.Time); err == nil {
			require.Equal(t, operator.Identity.ID, identity.ID)
		}
	})
}
