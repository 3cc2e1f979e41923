package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/wire"
)

func FuzzVerifySession(fuzz *testing.F) {
	cluster, conn := pkitest.NewCluster(pkitest.Options{}), &Conn{exporterValue: make([]byte, 32)}
	operator := cluster.Companies[2].Operator
	fuzz.Add(wire.Encode(conn.SignSession(cluster.Genesis.ClusterID, 1, operator.Credential)))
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
