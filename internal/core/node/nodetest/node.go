// Package nodetest gives tests of reads a state that they change directly, without consensus.
package nodetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Node is an evaluation.Node of seven members whose blocks the test executes.
type Node struct {
	*state.Machine
	*pkitest.Cluster
	t             testing.TB
	Serving       *node.ServingState
	Now           time.Time
	requestNumber uint64
}

// NewNode opens the state in store, which may be empty.
func NewNode(t testing.TB, store mvcc.Store) *Node {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	machine, err := state.Open(store, cluster.Genesis)
	require.NoError(t, err)
	t.Cleanup(machine.GetDatabase().Close)
	head := machine.GetHead()
	n := &Node{
		Machine: machine, Cluster: cluster, t: t, Now: time.Unix(0, head.Time), requestNumber: head.Sequence << 20,
	}
	n.Serving = &node.ServingState{
		Epoch: head.Epoch, PreparedWrites: &node.PreparedWrites{}, LogFreshness: &node.LogFreshness{},
	}
	return n
}

// GetServingState returns Serving.
func (n *Node) GetServingState() *node.ServingState { return n.Serving }

// BuildRequest returns a transaction of member's operator. It omits the signature, which the machine does not check.
func (n *Node) BuildRequest(member int, operations ...*wire.Operation) *operation.Request {
	n.requestNumber++
	signer := n.Companies[member].Operator
	body := &wire.RequestBody{
		FormatVersion: wire.FormatVersion, ClusterId: n.Genesis.ClusterID[:], SignerKey: signer.Identity.PublicKey,
		SignerChain: signer.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: n.requestNumber,
		DeadlineNs:  n.Now.Add(10 * time.Second).UnixNano(),
		Transaction: wire.Encode(&wire.Transaction{Operations: operations}),
	}
	encoded := wire.Encode(&wire.Request{Body: wire.Encode(body), Signature: make([]byte, 64)})
	return &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}, Encoded: encoded}
}

// BuildBlock returns the block that follows the head.
func (n *Node) BuildBlock(requests ...*operation.Request) *operation.Block {
	head := n.GetHead()
	return operation.NewBlock(operation.BlockHeader{
		Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest,
		Time: n.Now.UnixNano(),
	}, requests)
}

// executeBlock requires that each request succeeds.
func (n *Node) executeBlock(block *operation.Block) {
	execution, err := n.Execute(block)
	require.NoError(n.t, err)
	for _, encoded := range execution.Results {
		var result wire.Result
		require.NoError(n.t, result.UnmarshalVT(encoded))
		require.Equal(n.t, wire.Code_CODE_OK, result.Code)
	}
	if execution.Checkpoint != nil {
		snapshot, err := execution.Checkpoint.Persist()
		require.NoError(n.t, err)
		snapshot.Release()
	}
}

// ApplyOperations executes one block with a transaction of member's operator, which must succeed.
func (n *Node) ApplyOperations(member int, operations ...*wire.Operation) {
	n.executeBlock(n.BuildBlock(n.BuildRequest(member, operations...)))
}

// CreateNamespace gives each of grantees read and write access, and installs data key version 1.
func (n *Node) CreateNamespace(owner int, name string, grantees ...string) {
	creation := &wire.CreateNamespace{Namespace: name}
	operations := []*wire.Operation{{Kind: &wire.Operation_CreateNamespace{CreateNamespace: creation}}}
	for _, grantee := range grantees {
		grant := &wire.SetGrant{Namespace: name, Grant: &wire.Grant{Principal: grantee, CanRead: true, CanWrite: true}}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}})
	}
	n.ApplyOperations(owner, operations...)
	query := &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: name}}}
	answer, err := n.Read(n.Companies[owner].Operator.Identity, query, mvcc.Latest)
	require.NoError(n.t, err)
	result, err := wire.DecodeQueryResult(answer.Result)
	require.NoError(n.t, err)
	install := &wire.InstallDataKey{
		Namespace: name, AccessVersion: result.Namespace.AccessVersion, Commitment: make([]byte, 32),
	}
	for _, recipient := range result.Namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{
			DataKeyVersion: 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: make([]byte, 80),
		})
	}
	n.ApplyOperations(owner, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
}

// BuildPut returns a put under data key version 1.
func BuildPut(key string, ciphertext []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Ciphertext: ciphertext, DataKeyVersion: 1}}}
}

// BuildRevocation returns the revocation of a SPIFFE ID.
func BuildRevocation(id string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}}
}
