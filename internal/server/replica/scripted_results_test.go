package replica

import (
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (f *fixture) signRequest(number uint64) *operation.Request {
	body := &wire.RequestBody{
		SessionId:     make([]byte, operation.SessionIDSize),
		RequestNumber: number,
		Transaction:   []byte{1},
	}
	return operation.SignRequest(f.genesis.ClusterID, f.cluster.Companies[1].Operator.Signer, body)
}

func buildSignedBlock(epoch *membership.Epoch, sequence uint64, requests ...*operation.Request) *node.SignedBlock {
	results := make([][]byte, len(requests))
	for index := range results {
		results[index] = wire.Encode(&wire.Result{Sequence: sequence, Index: uint32(index)})
	}
	block := &operation.Block{Requests: requests}
	block.Sequence = sequence
	return &node.SignedBlock{
		Epoch:     epoch,
		Results:   operation.NewBlockResults(epoch.Digest, block, results),
		Signature: []byte("signature"),
	}
}

// deniedKey is the one key whose changes scriptedNode lets nobody read.
const deniedKey = "org1/default/denied"

func (n *scriptedNode) answerChanges(query *wire.ChangesQuery) *wire.ReadAnswer {
	result := &wire.QueryResult{Code: wire.Code_CODE_OK}
	if query.KeyOrPrefix == deniedKey {
		if hook := n.beforeDenial.Load(); hook != nil {
			(*hook)()
		}
		result.Code = wire.Code_CODE_DENIED
	}
	return &wire.ReadAnswer{
		EpochDigest:      n.serving.Load().Epoch.Digest[:],
		ExecutedSequence: n.executedSequence.Load(),
		Result:           wire.Encode(result),
	}
}
