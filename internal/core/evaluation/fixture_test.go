package evaluation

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

// fixture is a Node without consensus: the test executes the blocks.
type fixture struct {
	*state.Machine
	*pkitest.Cluster
	t             testing.TB
	serving       *node.ServingState
	now           time.Time
	requestNumber uint64
}

func newFixture(t testing.TB, store mvcc.Store) *fixture {
	cluster := pkitest.NewCluster(pkitest.Options{MemberCount: 7})
	machine, err := state.Open(store, cluster.Genesis)
	require.NoError(t, err)
	t.Cleanup(machine.GetDatabase().Close)
	head := machine.GetHead()
	f := &fixture{
		Machine: machine, Cluster: cluster, t: t, now: time.Unix(0, head.Time), requestNumber: head.Sequence << 20,
	}
	f.serving = &node.ServingState{
		Epoch: head.Epoch, PreparedWrites: &node.PreparedWrites{}, LogFreshness: &node.LogFreshness{},
	}
	return f
}

func (f *fixture) GetServingState() *node.ServingState { return f.serving }

// buildRequest returns a transaction of member's operator. It omits the signature, which the machine does not check.
func (f *fixture) buildRequest(member int, operations ...*wire.Operation) *operation.Request {
	f.requestNumber++
	signer := f.Companies[member].Operator
	body := &wire.RequestBody{
		FormatVersion: wire.FormatVersion, ClusterId: f.Genesis.ClusterID[:], SignerKey: signer.Identity.PublicKey,
		SignerChain: signer.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: f.requestNumber,
		DeadlineNs:  f.now.Add(10 * time.Second).UnixNano(),
		Transaction: wire.Encode(&wire.Transaction{Operations: operations}),
	}
	encoded := wire.Encode(&wire.Request{Body: wire.Encode(body), Signature: make([]byte, 64)})
	return &operation.Request{Body: body, Writes: []operation.Write{{Body: body}}, Encoded: encoded}
}

func (f *fixture) buildBlock(requests ...*operation.Request) *operation.Block {
	head := f.GetHead()
	return operation.NewBlock(operation.BlockHeader{
		Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest,
		Time: f.now.UnixNano(),
	}, requests)
}

// executeBlock requires that each request succeeds.
func (f *fixture) executeBlock(block *operation.Block) {
	execution, err := f.Execute(block)
	require.NoError(f.t, err)
	for _, encoded := range execution.Results {
		var result wire.Result
		require.NoError(f.t, result.UnmarshalVT(encoded))
		require.Equal(f.t, wire.Code_CODE_OK, result.Code)
	}
	if execution.Checkpoint != nil {
		snapshot, err := execution.Checkpoint.Persist()
		require.NoError(f.t, err)
		snapshot.Release()
	}
}

func (f *fixture) applyOperations(member int, operations ...*wire.Operation) {
	f.executeBlock(f.buildBlock(f.buildRequest(member, operations...)))
}

// createNamespace gives each of grantees read and write access, and installs data key version 1.
func (f *fixture) createNamespace(owner int, name string, grantees ...string) {
	creation := &wire.CreateNamespace{Namespace: name}
	operations := []*wire.Operation{{Kind: &wire.Operation_CreateNamespace{CreateNamespace: creation}}}
	for _, grantee := range grantees {
		grant := &wire.SetGrant{Namespace: name, Grant: &wire.Grant{Principal: grantee, CanRead: true, CanWrite: true}}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}})
	}
	f.applyOperations(owner, operations...)
	query := &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: name}}}
	answer, err := f.Read(f.Companies[owner].Operator.Identity, query, mvcc.Latest)
	require.NoError(f.t, err)
	result, err := wire.DecodeQueryResult(answer.Result)
	require.NoError(f.t, err)
	install := &wire.InstallDataKey{
		Namespace: name, AccessVersion: result.Namespace.AccessVersion, Commitment: make([]byte, 32),
	}
	for _, recipient := range result.Namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{
			DataKeyVersion: 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: make([]byte, 80),
		})
	}
	f.applyOperations(owner, &wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
}

func (f *fixture) newRequest(reader *Reader) *Request {
	return &Request{Reader: reader, Sequence: f.GetExecutedSequence(), Epoch: f.serving.Epoch, Now: f.now}
}

func buildPut(key string, ciphertext []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Ciphertext: ciphertext, DataKeyVersion: 1}}}
}

func buildRevocation(id string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}}
}
