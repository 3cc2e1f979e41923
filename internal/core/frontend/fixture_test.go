package frontend

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testNamespace = "org1/default"
	testKey       = testNamespace + "/key"
	testValue     = "ciphertext"

	reasonNone         = wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	reasonInvalid      = wire.RefusalReason_REFUSAL_REASON_INVALID
	reasonOverloaded   = wire.RefusalReason_REFUSAL_REASON_OVERLOADED
	reasonNotServing   = wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
	reasonTimeout      = wire.RefusalReason_REFUSAL_REASON_TIMEOUT
	reasonRateLimited  = wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED
	reasonSessionEnded = wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED
)

// machineNode is a Node without consensus: the test executes the blocks.
type machineNode struct {
	*state.Machine
	clusterID wire.Digest
	serving   *node.ServingState
	// beforeAdmission, if not nil, runs at the start of the next AdmitRequest.
	beforeAdmission func()
	// isCold makes each result of a get miss the page cache.
	isCold bool
	// queryCount counts the answers of ReadInBatch.
	queryCount int
}

func (n *machineNode) GetServingState() *node.ServingState { return n.serving }

func (n *machineNode) AdmitRequest(encoded []byte, now time.Time) (admission node.Admission) {
	if hook := n.beforeAdmission; hook != nil {
		n.beforeAdmission = nil
		hook()
	}
	if admission.Request, admission.Err = operation.DecodeRequest(encoded, n.clusterID, nil); admission.Err == nil {
		admission.Signer, admission.Err = n.Machine.AdmitRequest(admission.Request, now)
	}
	return admission
}

func (n *machineNode) Read(reader *membership.Identity, query *wire.Query, sequence uint64, includesResult bool) (*wire.ReadAnswer, error) {
	read := n.ReadDigest
	if includesResult {
		read = n.Machine.Read
	}
	answer, err := read(reader, query, sequence)
	if err != nil {
		return nil, err
	}
	return &wire.ReadAnswer{
		EpochDigest: answer.Epoch.Digest[:], ExecutedSequence: answer.ExecutedSequence, LastChange: answer.LastChange, ResultDigest: answer.ResultDigest[:],
		Result: answer.Result, EvaluatedBytes: uint32(answer.EvaluatedBytes), IsReaderRevoked: answer.IsReaderRevoked, NamespaceWork: answer.NamespaceWork,
		Rejections: answer.Rejections,
	}, nil
}

func (n *machineNode) ReadInBatch(
	batch *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	if n.isCold && options.FailsOnCacheMiss && options.IncludesResult && query.GetGet() != nil {
		return nil, mvcc.ErrNotCached
	}
	n.queryCount++
	return n.Machine.ReadInBatch(batch, reader, query, sequence, options)
}

// fixture drives the Server of member 0 of 4, with one worker. The state holds testKey.
type fixture struct {
	*pkitest.Cluster
	t           testing.TB
	server      *Server
	node        *machineNode
	credentials *service.Credentials
	now         time.Time
	// lastNumber makes exporter values and requests unique.
	lastNumber uint64
	diskReads  []func()

	isWorkerStarted, isQueueFull bool
	submitted                    []*operation.Request
	auditedReaders               []string
}

func (f *fixture) GetCredentials() *service.Credentials    { return f.credentials }
func (f *fixture) RecordRefusal(wire.RefusalReason, error) {}

func (f *fixture) StartDiskRead(read func()) { f.diskReads = append(f.diskReads, read) }

func (f *fixture) StartWorker() {
	require.False(f.t, f.isWorkerStarted, "more workers than WorkerCount")
	f.isWorkerStarted = true
}

func (f *fixture) SubmitRequest(event node.RequestReceived) bool {
	if !f.isQueueFull {
		f.submitted = append(f.submitted, event.Request)
	}
	return !f.isQueueFull
}

func (f *fixture) RecordReads(reads *audit.ReadBuffer) {
	for _, read := range reads.IterateReads {
		f.auditedReaders = append(f.auditedReaders, string(read.Reader))
	}
}

func newFixture(t testing.TB, edits ...func(*Config)) *fixture {
	cluster := pkitest.NewCluster(pkitest.Options{})
	company, epoch := cluster.Companies[0], cluster.Genesis.Epoch
	machine, err := state.Open(mvcc.NewMemoryStore(), cluster.Genesis)
	require.NoError(t, err)
	key := &node.SigningKey{Signer: company.ActiveKey.Signer, Chain: company.ActiveKey.Chain, NotAfter: company.ActiveKey.Identity.NotAfter}
	f := &fixture{Cluster: cluster, t: t, now: cluster.Time}
	f.node = &machineNode{Machine: machine, clusterID: epoch.ClusterID, serving: &node.ServingState{Epoch: epoch, Members: epoch.MemberList, ActiveKey: key}}
	f.renewCredentials()
	config := Config{Genesis: cluster.Genesis, Node: f.node, Driver: f, WorkerCount: 1, ConnectionLimit: 1000}
	config.ResumptionKey, err = channel.DeriveResumptionKey(epoch.ClusterID, company.GenerateKey())
	require.NoError(t, err)
	for _, edit := range edits {
		edit(&config)
	}
	f.server = NewServer(config, f.now)

	result, err := service.ReadLocally(f.node, company.Operator.Identity,
		&wire.Query{Kind: &wire.Query_Namespace{Namespace: &wire.NamespaceQuery{Namespace: testNamespace}}})
	require.NoError(t, err)
	install := &wire.InstallDataKey{Namespace: testNamespace, AccessVersion: result.Namespace.AccessVersion, Commitment: []byte("commitment")}
	for _, recipient := range result.Namespace.Recipients {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: 1, Company: recipient.Company, IsRecovery: recipient.IsRecovery, Ciphertext: []byte("wrap")})
	}
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}})
	f.applyOperation(buildPut([]byte(testValue)))
	f.advanceTime(0) // Loads the rates.
	return f
}

func (f *fixture) renewCredentials() {
	key := f.Companies[0].Issue(pki.RoleReplicaChannel, "", f.now)
	f.credentials = &service.Credentials{
		Channel: key.Credential, PeerSigning: f.Companies[0].StandbyKey.Credential, NotAfter: key.Identity.NotAfter,
	}
}

func buildPut(ciphertext []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: testKey, Ciphertext: ciphertext, DataKeyVersion: 1}}}
}

func (f *fixture) signRequest(signer pkitest.Key, write *wire.Operation) *operation.Request {
	f.lastNumber++
	return operation.SignRequest(f.Genesis.ClusterID, signer.Signer, &wire.RequestBody{
		SignerChain: signer.Chain, SessionId: make([]byte, operation.SessionIDSize), RequestNumber: f.lastNumber,
		DeadlineNs: f.now.Add(time.Minute).UnixNano(), Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{write}}),
	})
}

// executeBlock does not tell the server.
func (f *fixture) executeBlock(requests ...*operation.Request) *node.SignedBlock {
	head := f.node.GetHead()
	block := operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: f.now.UnixNano()}, requests)
	execution, err := f.node.Execute(block)
	require.NoError(f.t, err)
	return &node.SignedBlock{Epoch: head.Epoch, Results: operation.NewBlockResults(head.Epoch.Digest, block, execution.Results)}
}

// applyOperation executes one block with an operation of org1's operator, and resumes the held frames.
func (f *fixture) applyOperation(write *wire.Operation) {
	var result wire.Result
	require.NoError(f.t, result.UnmarshalVT(f.executeBlock(f.signRequest(f.Companies[0].Operator, write)).Results.Results[0]))
	require.Equal(f.t, wire.Code_CODE_OK, result.Code)
	f.server.HandleReadStateChange(f.now)
	f.runJobs()
}

func (f *fixture) issueWorkload(member int, name string) pkitest.Key {
	return f.Companies[member].Issue(pki.RoleWorkload, name, f.now)
}

// enrollReader returns a workload of org1 that may read and write testKey.
func (f *fixture) enrollReader(name string) pkitest.Key {
	key := f.issueWorkload(0, name)
	grant := &wire.SetGrant{Namespace: testNamespace, Grant: &wire.Grant{Principal: key.Identity.ID, CanRead: true, CanWrite: true}}
	f.applyOperation(&wire.Operation{Kind: &wire.Operation_SetGrant{SetGrant: grant}})
	return key
}

func (f *fixture) newEffects() *Effects { return &Effects{Now: f.now} }

func (f *fixture) runJobs() {
	for worker := (&Worker{}); f.isWorkerStarted; {
		f.isWorkerStarted = f.server.RunNextJob(worker, f.now)
	}
}

// advanceTime delivers one tick after duration.
func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.server.HandleTick(f.newEffects())
	f.runJobs()
}

// requireIdle requires that no request holds a quota.
func (f *fixture) requireIdle() {
	f.t.Helper()
	for index := range f.server.accounts.companies {
		company := &f.server.accounts.companies[index]
		for _, group := range []*groupAccount{&company.workloads, &company.operators} {
			require.Zero(f.t, group.blockedWriteBytes.GetUsed(), "blocked writes of member %d", index)
		}
	}
	for index, company := range f.server.accounts.Companies {
		for _, group := range []*accounting.Group{company.Workloads, company.Operators} {
			require.Zero(f.t, group.PendingBytes.GetUsed(), "pending bytes of member %d", index)
			require.Zero(f.t, group.WaitingWriteCost.GetUsed(), "waiting writes of member %d", index)
		}
	}
	require.Empty(f.t, f.server.held.frames)
	require.False(f.t, f.server.HasWaitingWrites())
}

// testSender keeps the messages that were queued on a connection.
type testSender struct {
	messages    [][]byte
	unreadBytes int
	isClosed    bool
}

func (s *testSender) Flush()                {}
func (s *testSender) GetQueuedBytes() int   { return s.unreadBytes }
func (s *testSender) GetBufferedBytes() int { return s.unreadBytes }
func (s *testSender) Close()                { s.isClosed = true }

func (s *testSender) Queue(messages ...wire.Encodable) error {
	if s.isClosed {
		return errors.New("the connection is closed")
	}
	for _, message := range messages {
		s.messages = append(s.messages, wire.AppendEncoded(nil, message, message.SizeVT()))
	}
	return nil
}

func (s *testSender) takeMessage(t testing.TB, message wire.BoundedMessage) {
	t.Helper()
	require.NotEmpty(t, s.messages, "expected a message")
	require.NoError(t, message.UnmarshalVTUnsafe(s.messages[0]))
	s.messages = s.messages[1:]
}

type testClient struct {
	*fixture
	testSender
	connection   *Connection
	frameNumber  uint64
	resumeCount  int
	bindingCount int
}

func (c *testClient) Resume()                                { c.resumeCount++ }
func (c *testClient) EndAuthentication(*membership.Identity) {}
func (c *testClient) HandleRequest(*wire.ClientMessage, *Effects) error {
	return service.ErrUnavailable
}
func (c *testClient) HandleSessionClosed(uint32) {}

func (f *fixture) acceptClient() *testClient {
	f.lastNumber++
	client := &testClient{fixture: f}
	client.connection = f.server.Accept(&client.testSender, binary.BigEndian.AppendUint64(nil, f.lastNumber), client)
	return client
}

// connectClient opens session 1 for key.
func (f *fixture) connectClient(key pkitest.Key) *testClient {
	client := f.acceptClient()
	require.Equal(f.t, reasonNone, client.openSession(1, key))
	return client
}

func (c *testClient) buildOpenSession(session uint32, key pkitest.Key) *wire.ClientMessage {
	proof := c.connection.exporter.SignSession(c.Genesis.ClusterID, session, key.Credential, c.Companies[0].ActiveKey.Signer)
	return &wire.ClientMessage{Body: &wire.ClientMessage_OpenSession{OpenSession: proof}}
}

func (c *testClient) openSession(session uint32, key pkitest.Key) wire.RefusalReason {
	c.sendMessage(c.buildOpenSession(session, key))
	return c.receiveReply().GetRefusal().GetReason()
}

func (c *testClient) closeConnection() {
	c.Close()
	c.connection.Close()
}

// queueMessage runs no job.
func (c *testClient) queueMessage(message *wire.ClientMessage) {
	require.False(c.t, c.connection.IsBlocked())
	c.connection.HandleMessage(wire.Encode(message), c.newEffects())
}

func (c *testClient) sendMessage(message *wire.ClientMessage) {
	c.queueMessage(message)
	c.runJobs()
}

func wrapFrame(frame *wire.ReadFrame) *wire.ClientMessage {
	return &wire.ClientMessage{RequestId: frame.Number, Body: &wire.ClientMessage_Read{Read: frame}}
}

func wrapWrite(request *operation.Request) *wire.ClientMessage {
	return &wire.ClientMessage{Body: &wire.ClientMessage_Write{Write: request.Encoded}}
}

func buildGet() *wire.Read { return &wire.Read{Session: 1, Query: wire.NewGetQuery(testKey, 0)} }

func (c *testClient) buildFrame(reads ...*wire.Read) *wire.ReadFrame {
	c.frameNumber += 2
	frame := &wire.ReadFrame{Number: c.frameNumber, IncludesResults: true}
	for _, read := range reads {
		frame.Reads = wire.AppendPacked(frame.Reads, read)
	}
	return frame
}

func (c *testClient) buildBulkFrame(reads ...*wire.Read) *wire.ReadFrame {
	frame := c.buildFrame(reads...)
	frame.Number++
	return frame
}

// buildHeldFrame waits for the next block.
func (c *testClient) buildHeldFrame(reads ...*wire.Read) *wire.ReadFrame {
	frame := c.buildFrame(reads...)
	frame.MinSequence = c.node.GetExecutedSequence() + 1
	return frame
}

// receiveReply skips bindings and epoch records.
func (c *testClient) receiveReply() *wire.ReplicaMessage {
	c.t.Helper()
	for {
		message := &wire.ReplicaMessage{}
		if c.takeMessage(c.t, message); message.GetBinding() != nil {
			c.bindingCount++
		} else if message.GetEpoch() == nil {
			return message
		}
	}
}

func (c *testClient) receiveAnswers() []*wire.FrameAnswer {
	c.t.Helper()
	reply := c.receiveReply()
	require.NotEmpty(c.t, reply.GetReadReply().GetAnswers(), reply.GetRefusal())
	return reply.GetReadReply().Answers
}

func (c *testClient) exchangeFrame(frame *wire.ReadFrame) *wire.FrameAnswer {
	c.t.Helper()
	c.sendMessage(wrapFrame(frame))
	return c.receiveAnswers()[0]
}

func (c *testClient) requireRefusal(expected wire.RefusalReason) {
	c.t.Helper()
	reply := c.receiveReply()
	require.Equal(c.t, expected, reply.GetRefusal().GetReason(), reply)
}

func (c *testClient) requireValue() {
	c.t.Helper()
	require.Contains(c.t, string(c.exchangeFrame(c.buildFrame(buildGet())).Results), testValue)
}

func listRefusals(answer *wire.FrameAnswer) (reasons []wire.RefusalReason) {
	for position := range answer.GetStatementCount() {
		reasons = append(reasons, answer.GetStatement(position).GetRefusal())
	}
	return reasons
}
