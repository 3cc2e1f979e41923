package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

func TestEndorsementCoversOnlyItsOwnCertificate(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	company, clusterID, exporter := cluster.Companies[0], cluster.Genesis.ClusterID, channel.Exporter("connection")
	first := company.Issue(pki.RoleWorkload, "victim", cluster.Time)
	message := exporter.SignSession(clusterID, 1, first.Credential, signature.NewEd25519Signer(company.GenerateKey()))
	_, err := exporter.VerifySession(clusterID, cluster.Genesis.Epoch.MemberList, nil, message, cluster.Time)
	require.NoError(t, err)

	message.Chain = company.Certify(pki.RoleWorkload, "victim", first.PrivateKey, cluster.Time, 100*time.Hour).Chain
	_, err = exporter.VerifySession(clusterID, cluster.Genesis.Epoch.MemberList, nil, message, cluster.Time)
	require.ErrorIs(t, err, channel.ErrInvalidSession, "R1 violated")
}
