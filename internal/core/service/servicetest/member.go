// Package servicetest gives tests a member whose state they change directly, without consensus.
package servicetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The state of a new Member has Value at Key.
const (
	Namespace = "org1/default"
	Key       = Namespace + "/key"
	Value     = "ciphertext"
)

// Node is a service.Node that reads a state machine.
type Node struct {
	*state.Machine
	Serving *node.ServingState
	// BeforeAdmission, if not nil, runs at the start of the next AdmitRequest.
	BeforeAdmission func()
	// IsCold makes each result of a get miss the page cache.
	IsCold bool
	// AfterQuery, if not nil, runs after each answer of ReadInBatch.
	AfterQuery func()
}

// GetServingState returns Serving.
func (n *Node) GetServingState() *node.ServingState { return n.Serving }

// AdmitRequest verifies the signatures without a cache.
func (n *Node) AdmitRequest(encoded []byte, now time.Time) (admission node.Admission) {
	if hook := n.BeforeAdmission; hook != nil {
		n.BeforeAdmission = nil
		hook()
	}
	admission.Request, admission.Err = operation.DecodeRequest(encoded, n.Serving.Epoch.ClusterID, nil)
	if admission.Err == nil {
		admission.Signer, admission.Err = n.Machine.AdmitRequest(admission.Request, now)
	}
	return admission
}

// Read is ReadInBatch with an answer that the caller owns.
func (n *Node) Read(
	reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool,
) (*wire.ReadAnswer, error) {
	var batch state.ReadBatch
	defer batch.Release()
	options := state.ReadOptions{IncludesResult: includesResult}
	answer, err := n.Machine.ReadInBatch(&batch, state.NewReader(reader), query, sequence, options)
	return answer.CloneVT(), err
}

// ReadInBatch applies IsCold and AfterQuery.
func (n *Node) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	if n.IsCold && options.FailsOnCacheMiss && options.IncludesResult && query.GetGet() != nil {
		return nil, mvcc.ErrNotCached
	}
	if n.AfterQuery != nil {
		defer n.AfterQuery()
	}
	return n.Machine.ReadInBatch(batch, reader, query, sequence, options)
}

// Member is member 0 of a cluster of 4.
type Member struct {
	*pkitest.Cluster
	Node        *Node
	Credentials *service.Credentials
	Now         time.Time

	t            testing.TB
	requestCount uint64
}

// NewMember returns a member that serves.
func NewMember(t testing.TB) *Member {
	cluster := pkitest.NewCluster(pkitest.Options{})
	machine, err := state.Open(mvcc.NewMemoryStore(), cluster.Genesis)
	require.NoError(t, err)
	epoch, company := cluster.Genesis.Epoch, cluster.Companies[0]
	serving := &node.ServingState{Epoch: epoch, Members: epoch.MemberList, ActiveKey: ConvertKey(company.ActiveKey)}
	m := &Member{Cluster: cluster, Node: &Node{Machine: machine, Serving: serving}, Now: cluster.Time, t: t}
	m.Credentials = m.IssueCredentials()

	query := &wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: Namespace}}}
	result, err := service.ReadLocally(m.Node, company.Operator.Identity, query)
	require.NoError(t, err)
	install := &wire.InstallDataKey{
		Namespace: Namespace, AccessVersion: result.Namespace.AccessVersion, Commitment: []byte("commitment"),
	}
	for _, recipient := range result.Namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{
			DataKeyVersion: 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: []byte("wrap"),
		})
	}
	m.ApplyOperation(&wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
	m.ApplyOperation(BuildPut([]byte(Value)))
	return m
}

// ConvertKey returns key as a node has it.
func ConvertKey(key pkitest.Key) *node.SigningKey {
	return &node.SigningKey{Signer: key.Signer, Chain: key.Chain, NotAfter: key.Identity.NotAfter}
}

// IssueCredentials returns credentials with a new channel key.
func (m *Member) IssueCredentials() *service.Credentials {
	key := m.Companies[0].Issue(pki.RoleReplicaChannel, "", m.Now)
	return &service.Credentials{
		Channel: key.Credential, PeerSigning: m.Companies[0].StandbyKey.Credential, NotAfter: key.Identity.NotAfter,
	}
}

// BuildPut returns a put of Key.
func BuildPut(ciphertext []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: Key, Ciphertext: ciphertext, DataKeyVersion: 1}}}
}

// BuildRevocation returns the revocation of a SPIFFE ID.
func BuildRevocation(id string) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Target: &wire.Revoke_Id{Id: id}}}}
}

// BuildGrant returns a grant to read and write Namespace.
func BuildGrant(principal string) *wire.Operation {
	grant := &wire.SetGrant{Namespace: Namespace, Grant: &wire.Grant{Principal: principal, CanRead: true, CanWrite: true}}
	return &wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}}
}

// SignRequest returns a new request with a deadline in one minute.
func (m *Member) SignRequest(signer pkitest.Key, writes ...*wire.Operation) *operation.Request {
	m.requestCount++
	return operation.SignRequest(m.Genesis.ClusterID, signer.Signer, &wire.RequestBody{
		SignerChain: signer.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: m.requestCount,
		DeadlineNs:  m.Now.Add(time.Minute).UnixNano(),
		Transaction: wire.Encode(&wire.Transaction{Operations: writes}),
	})
}

// ExecuteBlock tells no server. The block's signature is only a placeholder.
func (m *Member) ExecuteBlock(requests ...*operation.Request) *node.SignedBlock {
	head := m.Node.GetHead()
	block := operation.NewBlock(operation.BlockHeader{
		Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest,
		Time: m.Now.UnixNano(),
	}, requests)
	execution, err := m.Node.Execute(block)
	require.NoError(m.t, err)
	results := operation.NewBlockResults(head.Epoch.Digest, block, execution.Results)
	return &node.SignedBlock{Epoch: head.Epoch, Results: results, Signature: []byte("signature")}
}

// ApplyOperation executes one block with a transaction of org1's operator, which must succeed.
func (m *Member) ApplyOperation(writes ...*wire.Operation) {
	var result wire.Result
	block := m.ExecuteBlock(m.SignRequest(m.Companies[0].Operator, writes...))
	require.NoError(m.t, result.UnmarshalVT(block.Results.Results[0]))
	require.Equal(m.t, wire.Code_CODE_OK, result.Code)
}

// PrepareOperations makes each of writes a block that is prepared and not executed.
func (m *Member) PrepareOperations(writes ...*wire.Operation) {
	serving := m.Node.Serving
	serving.PreparedWrites = &node.PreparedWrites{}
	for index, write := range writes {
		sequence := m.Node.GetExecutedSequence() + 1 + uint64(index)
		header := operation.BlockHeader{Rules: rules.Current, Sequence: sequence, Time: m.Now.UnixNano()}
		block := operation.NewBlock(header, []*operation.Request{m.SignRequest(m.Companies[0].Operator, write)})
		serving.PreparedWrites.AddBlock(block, serving.Members, m.Now)
	}
}

// IssueWorkload returns a workload of a member's company without grants.
func (m *Member) IssueWorkload(member int, name string) pkitest.Key {
	return m.Companies[member].Issue(pki.RoleWorkload, name, m.Now)
}

// EnrollReader returns a workload of org1 that may read and write Key.
func (m *Member) EnrollReader(name string) pkitest.Key {
	key := m.IssueWorkload(0, name)
	m.ApplyOperation(BuildGrant(key.Identity.ID))
	return key
}
