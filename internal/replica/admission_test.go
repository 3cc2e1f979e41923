package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestExpensiveWriteDelaysOnlyItsConnection(t *testing.T) {
	for name, body := range map[string]*wire.RequestBody{
		"invalid chain": {Transaction: []byte{1}, SignerChain: &wire.CertificateChain{Certificates: [][]byte{{1}}}},
		"large":         {Transaction: make([]byte, maxBatchedWriteBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testFileLimit)
			body.SessionId = make([]byte, operation.SessionIDSize)
			expensive, ordinary := operation.SignRequest(f.genesis.ClusterID, f.cluster.Companies[1].Operator.Signer, body), f.signRequest(1)
			hasStarted, mayFinish := make(chan struct{}), make(chan struct{})
			defer close(mayFinish)
			f.script.beforeAdmission.Store(new(func(encoded [][]byte) {
				if bytes.Equal(encoded[0], expensive.Encoded) {
					close(hasStarted)
					<-mayFinish
				}
			}))
			f.dialBoundClient().sendWrite(2, expensive.Encoded)
			<-hasStarted
			f.dialBoundClient().sendWrite(2, ordinary.Encoded)
			waitForEvents[node.RequestReceived](t, f.script, 1)
			require.Equal(t, ordinary.Digest, listEvents[node.RequestReceived](f.script)[0].Request.Digest)
		})
	}
}
