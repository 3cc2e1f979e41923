package node_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLogResponsesUseBoundedMemory(t *testing.T) {
	cluster := pkitest.NewCluster(pkitest.Options{})
	replica, err := openNode(cluster, signature.NewVerifier(1<<10), nil)
	require.NoError(t, err)
	defer replica.Close()
	signChain := func(certificateCount int) *operation.Request {
		return operation.SignRequest(cluster.Genesis.ClusterID, cluster.Companies[0].Operator.Signer, &wire.RequestBody{
			SessionId: make([]byte, operation.SessionIDSize), Transaction: []byte{1}, SignerChain: &wire.CertificateChain{Certificates: make([][]byte, certificateCount)},
		})
	}
	unsignedWrite := wire.Encode(&wire.RequestBody{SignerKey: []byte{1}, SessionId: make([]byte, operation.SessionIDSize), Transaction: []byte{1}})
	unsignedFrame := &operation.Request{Body: &wire.RequestBody{}, Encoded: wire.Encode(&wire.Request{
		HostKey: make([]byte, signature.Ed25519KeySize), Writes: slices.Repeat([][]byte{unsignedWrite}, wire.MaxFrameLength),
	})}
	for name, testCase := range map[string]struct {
		requests   []*operation.Request
		revision   rules.Revision
		isAccepted bool
	}{
		"one long chain":                 {revision: rules.Current, requests: []*operation.Request{signChain(1_000_000)}},
		"one long chain, original rules": {revision: rules.Revision0, requests: []*operation.Request{signChain(1_000_000)}, isAccepted: true},
		"many shorter chains":            {revision: rules.Current, requests: slices.Repeat([]*operation.Request{signChain(1000)}, 1000), isAccepted: true},
		"writes without signatures":      {revision: rules.Current, requests: slices.Repeat([]*operation.Request{unsignedFrame}, 256)},
	} {
		t.Run(name, func(t *testing.T) {
			block := operation.NewBlock(operation.BlockHeader{Rules: testCase.revision}, testCase.requests)
			frame := wire.Encode(&wire.PeerMessage{Body: &wire.PeerMessage_LogResponse{LogResponse: &wire.LogResponse{Blocks: slices.Repeat([][]byte{block.Encoded}, 4)}}})
			initialBytes := measureLiveBytes()
			message, err := wire.DecodePeerMessage(frame)
			require.NoError(t, err)
			event, err := replica.DecodeMessage(0, message)
			require.Less(t, measureLiveBytes()-initialBytes, len(frame))
			require.Equal(t, testCase.isAccepted, err == nil, "error=%v", err)
			runtime.KeepAlive(event)
		})
	}
}
