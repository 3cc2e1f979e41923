package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestGranteesWrappingKeyCannotStopAnInstall(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	trust, keys := &Trust{getMembers: func() *membership.MemberList { return cluster.Genesis.Epoch.MemberList }}, cluster.Genesis.Message.Members
	superfluous := keys[1].IssuerWrappingKey.CloneVT() // The original rules accepted its chain.
	superfluous.Chain.Certificates = append(superfluous.Chain.Certificates, cluster.Companies[2].Issuer.Certificate.Raw)
	record := &wire.Namespace{OriginClusterId: cluster.Genesis.ClusterID[:], Recipients: []*wire.Recipient{
		{Company: "org1", Key: keys[0].IssuerWrappingKey},
		{Company: "org2", Key: superfluous},
		{Company: "org3", Key: keys[0].IssuerWrappingKey},
		{Company: "org4"},
	}}
	name := issuerapi.DataKeyName{Namespace: "org1/default", Version: 1}
	install, err := trust.buildInstall(record, name, envelope.DataKey{})
	require.NoError(t, err)
	for index, expectedSize := range []int{envelope.WrapSize, envelope.WrapSize, 1, 1} {
		require.Len(t, install.Wraps[index].Ciphertext, expectedSize, "recipient %d", index)
	}

	record.Recipients[0].Key = nil
	_, err = trust.buildInstall(record, name, envelope.DataKey{})
	require.ErrorIs(t, err, ErrDataKey, "the owner could not read its values")
}
