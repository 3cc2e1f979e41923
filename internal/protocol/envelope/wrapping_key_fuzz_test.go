package envelope_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzWrappingKeys(fuzz *testing.F) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	certified := cluster.Genesis.Message.Members[0].IssuerWrappingKey
	fuzz.Add(wire.Encode(certified))
	fuzz.Add(cluster.Companies[0].IssuerWrappingKey.Encode())
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		if privateKey, err := envelope.DecodePrivateWrappingKey(encoded); err == nil {
			decoded, err := envelope.DecodePrivateWrappingKey(privateKey.Encode())
			require.NoError(t, err)
			require.Equal(t, privateKey.GetPublicKey(), decoded.GetPublicKey())
		}
		var key wire.WrappingKey
		if key.UnmarshalVT(encoded) != nil {
			return
		}
		if _, err := envelope.VerifyWrappingKey(cluster.Genesis.Epoch.MemberList, 0, pki.RoleIssuer, &key, cluster.Time); err == nil {
			require.Equal(t, certified.PublicKey, key.PublicKey)
		}
	})
}
