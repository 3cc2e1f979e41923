package responder

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/core/service/servicetest"
	"github.com/rivenmoor/heptad/internal/core/watching"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	classRead       = wire.RequestClass_REQUEST_CLASS_READ
	classRevocation = wire.RequestClass_REQUEST_CLASS_REVOCATION
	classWrite      = wire.RequestClass_REQUEST_CLASS_WRITE
	classSession    = wire.RequestClass_REQUEST_CLASS_SESSION
	classBulk       = wire.RequestClass_REQUEST_CLASS_BULK

	reasonNone        = wire.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	reasonInvalid     = wire.RefusalReason_REFUSAL_REASON_INVALID
	reasonOverloaded  = wire.RefusalReason_REFUSAL_REASON_OVERLOADED
	reasonNotServing  = wire.RefusalReason_REFUSAL_REASON_NOT_SERVING
	reasonNotAdmitted = wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED
	reasonTimeout     = wire.RefusalReason_REFUSAL_REASON_TIMEOUT
	reasonRateLimited = wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED
	reasonNoSession   = wire.RefusalReason_REFUSAL_REASON_SESSION_LAPSED

	rejectionReplay         = wire.Rejection_REJECTION_REPLAY
	rejectionOverloaded     = wire.Rejection_REJECTION_OVERLOADED
	rejectionUnknownChannel = wire.Rejection_REJECTION_UNKNOWN_CHANNEL
)

// fixture drives the Server of member 0, with one loop and one worker, and is its Driver.
type fixture struct {
	*servicetest.Member
	t      testing.TB
	server *Server
	loop   *Loop
	// link is that of org1's gateway.
	link     *testLink
	counters service.Counters
	worker   Worker
	// lastNumber makes exporter values, routes and row IDs unique.
	lastNumber uint32

	isWoken, isWorkerStarted, isQueueFull, hasHintRound, isPrimary bool

	handshakes   []*testHandshake
	diskReads    []func(now time.Time)
	calls        []func(*wire.MemberMessage, error)
	submitted    []*operation.Request
	auditedReads []uint64
}

func newFixture(t testing.TB, edits ...func(*Config)) *fixture {
	return newFixtureFor(t, servicetest.NewMember(t), edits...)
}

func newFixtureFor(t testing.TB, member *servicetest.Member, edits ...func(*Config)) *fixture {
	f := &fixture{Member: member, t: t}
	resumptionKey, err := channel.DeriveResumptionKey(f.Genesis.ClusterID, f.Companies[0].GenerateKey())
	require.NoError(t, err)
	config := Config{
		Genesis: f.Genesis, Node: f.Node, Driver: f, ResumptionKey: resumptionKey, Counters: &f.counters,
		Watches: watching.NewTracker(f.Node, func() { f.hasHintRound = true }), WorkerCount: 1, ChannelLimit: 1 << 16,
		RequestVerifier: signature.NewVerifier(1024),
	}
	config.IsPrimary = func() bool { return f.isPrimary }
	for _, edit := range edits {
		edit(&config)
	}
	f.server = NewServer(config, f.Now)
	f.loop = f.server.NewLoop(func() { f.isWoken = true }, f.Now)
	f.link = f.addLink(0)
	f.server.config.Watches.SubmitChanges(node.Changes{Sequence: f.Node.GetExecutedSequence()})
	f.advanceTime(0) // Loads the rates.
	return f
}

func (f *fixture) GetCredentials() *service.Credentials    { return f.Credentials }
func (f *fixture) RecordRefusal(wire.RefusalReason, error) {}
func (f *fixture) StartWorker()                            { f.isWorkerStarted = true }
func (f *fixture) StartDiskRead(read func(time.Time))      { f.diskReads = append(f.diskReads, read) }

func (f *fixture) SubmitRequest(event node.RequestReceived) bool {
	if !f.isQueueFull {
		f.submitted = append(f.submitted, event.Request)
	}
	return !f.isQueueFull
}

func (f *fixture) HandleCall(_ *wire.RequestControl, _ *membership.Identity, reply func(*wire.MemberMessage, error)) {
	f.calls = append(f.calls, reply)
}

func (f *fixture) RecordReads(reads *audit.ReadBuffer) {
	for _, read := range reads.IterateReads {
		f.auditedReads = append(f.auditedReads, read.ID)
	}
}

type testHandshake struct {
	*Handshake
	received  []byte
	isAborted bool
}

func (h *testHandshake) Deliver(received []byte) { h.received = append(h.received, received...) }
func (h *testHandshake) Abort()                  { h.isAborted = true }

func (f *fixture) StartHandshake(handshake *Handshake) channel.Pipe {
	f.handshakes = append(f.handshakes, &testHandshake{Handshake: handshake})
	return f.handshakes[len(f.handshakes)-1]
}

// runLoop runs turns until the loop is idle.
func (f *fixture) runLoop() {
	for f.isWoken = true; f.isWoken; {
		f.isWoken = false
		if !f.loop.EndTurn(f.Now).After(f.Now) {
			f.isWoken = true
		}
	}
	// Nothing may still refer to the buffer of a request that has ended.
	for _, r := range f.loop.freeRequests {
		clear(r.buffer[:cap(r.buffer)])
	}
}

// runUntilIdle runs the loop, the worker and the rounds of hints.
func (f *fixture) runUntilIdle() {
	for f.runLoop(); f.isWorkerStarted || f.hasHintRound; f.runLoop() {
		for f.isWorkerStarted {
			f.isWorkerStarted = f.server.RunNextJob(&f.worker, f.Now)
		}
		if f.hasHintRound {
			f.hasHintRound = false
			f.server.RunHintRound(f.Now)
		}
	}
}

// advanceTime delivers one tick after duration. It is no pause of the process.
func (f *fixture) advanceTime(duration time.Duration) {
	f.Now = f.Now.Add(duration)
	f.loop.deadline = f.Now
	f.server.HandleTick(f.Now)
	f.runUntilIdle()
}

// applyOperation executes a block with an operation of org1's operator, and tells the server.
func (f *fixture) applyOperation(write *wire.Operation) {
	f.ApplyOperation(write)
	f.server.HandleReadStateChange()
	if f.isWoken {
		f.runUntilIdle()
	}
}

// executeSubmitted executes the writes that the server has passed to the node.
func (f *fixture) executeSubmitted() {
	f.server.HandleOutcomes([]*node.SignedBlock{f.ExecuteBlock(f.submitted...)}, nil, f.Now)
	f.submitted = nil
	f.runUntilIdle()
}

// requireIdle requires that every row has been answered, and that no request holds a quota.
func (f *fixture) requireIdle() {
	f.t.Helper()
	for member, company := range f.server.accounts.Companies {
		links := f.server.companies[member].strangers.Group
		for _, group := range []*accounting.Group{company.Workloads, company.Operators, links} {
			require.Zero(f.t, group.PendingBytes.GetUsed(), "pending bytes of member %d", member)
			require.Zero(f.t, group.WaitingWriteCost.GetUsed(), "waiting writes of member %d", member)
		}
	}
	require.Empty(f.t, f.loop.held)
	require.False(f.t, f.server.HasWaitingWrites())
	require.Zero(f.t, f.link.openRowCount, "rows without an answer")
}

// testLink is the gateway's end of a link.
type testLink struct {
	*Link
	f           *fixture
	unreadBytes int
	// isDiscarding spares a benchmark the decoding.
	isDiscarding               bool
	messageCount, openRowCount int

	answers        map[uint32][]*wire.AnswerRow
	answerOrder    []uint32
	notices        []*wire.Notice
	handshakeParts []*wire.HandshakePart
	epochs         [][]byte
	stepCount      int
	// bulkKinds lists the items that were sent as bulk messages.
	bulkKinds []exchange.Kind
}

type testSink struct{ *testLink }

func (s testSink) GetQueuedBytes() int { return s.unreadBytes }
func (s testSink) Close()              {}

func (s testSink) SendBulk(message []byte) {
	s.bulkKinds = append(s.bulkKinds, exchange.Kind(message[0]))
	s.Send(message)
}

func (s testSink) Send(message []byte) {
	s.messageCount++
	if s.isDiscarding {
		return
	}
	for message = bytes.Clone(message); len(message) > 0; {
		kind, payload, rest, err := exchange.CutItem(message)
		require.NoError(s.f.t, err)
		s.receiveItem(kind, payload)
		message = rest
	}
}

func decodeItem[Message any, Pointer interface {
	*Message
	UnmarshalVT(encoded []byte) error
}](t testing.TB, payload []byte) Pointer {
	decoded := Pointer(new(Message))
	require.NoError(t, decoded.UnmarshalVT(payload))
	return decoded
}

func (k *testLink) receiveItem(kind exchange.Kind, payload []byte) {
	switch t := k.f.t; kind {
	case exchange.KindAnswerRow:
		answer := decodeItem[wire.AnswerRow](t, payload)
		k.answers[answer.Id], k.answerOrder = append(k.answers[answer.Id], answer), append(k.answerOrder, answer.Id)
		if !answer.IsUpdate {
			k.openRowCount--
		}
	case exchange.KindNotice:
		k.notices = append(k.notices, decodeItem[wire.Notice](t, payload))
	case exchange.KindHandshake:
		k.handshakeParts = append(k.handshakeParts, decodeItem[wire.HandshakePart](t, payload))
	case exchange.KindEpoch:
		k.epochs = append(k.epochs, payload)
	default:
		require.Equal(t, exchange.KindMemberListStep, kind)
		k.stepCount++
	}
}

func (f *fixture) addLink(company int) *testLink {
	link := &testLink{f: f, answers: map[uint32][]*wire.AnswerRow{}}
	link.Link = f.loop.AddLink(testSink{link}, company, 0)
	return link
}

func (k *testLink) queueItem(kind exchange.Kind, payload wire.Encodable) {
	if kind == exchange.KindRequestRow {
		k.openRowCount++
	}
	require.NoError(k.f.t, k.HandleMessage(exchange.AppendItem(nil, kind, payload), k.f.Now))
}

// testHost is the host's end of a channel. It verifies what it receives.
type testHost struct {
	*fixture
	link           *testLink
	route          uint32
	exporter       channel.Exporter
	channelID      uint64
	key            exchange.Key
	signer         signature.Signer
	requestCounts  [2]uint64
	bindingVersion uint16
}

// startHost leaves the handshake in progress.
func (k *testLink) startHost() (*testHost, *testHandshake) {
	f := k.f
	f.lastNumber++
	h := &testHost{fixture: f, link: k, route: f.lastNumber, signer: f.Companies[0].ActiveKey.Signer}
	h.exporter = binary.BigEndian.AppendUint32(make([]byte, 28), f.lastNumber)
	h.channelID, h.key = exchange.DeriveChannel(h.exporter)
	k.queueItem(exchange.KindHandshake, &wire.HandshakePart{Route: h.route, Number: 1, Data: []byte("hello")})
	return h, f.handshakes[len(f.handshakes)-1]
}

// connectStranger returns a host with a channel and no session.
func (k *testLink) connectStranger() *testHost {
	h, handshake := k.startHost()
	handshake.End(h.exporter)
	k.f.runLoop()
	return h
}

// connectHost opens session 1 for key.
func (k *testLink) connectHost(key pkitest.Key) *testHost {
	h := k.connectStranger()
	require.Equal(k.f.t, reasonNone, h.openSession(1, key))
	return h
}

func (f *fixture) connectOperator() *testHost { return f.link.connectHost(f.Companies[0].Operator) }

func (h *testHost) buildProof(session uint32, key pkitest.Key) *wire.SessionProof {
	endorsement := channel.EndorseHostKey(h.Genesis.ClusterID, key.Credential, h.signer.GetPublicKey())
	return &wire.SessionProof{Session: session, Chain: key.Chain, Signature: endorsement}
}

func (h *testHost) buildProofControl(proofs ...*wire.SessionProof) *wire.RequestControl {
	hostProof := h.exporter.SignConnection(h.Genesis.ClusterID, h.signer)
	return &wire.RequestControl{
		HostKey: hostProof.PublicKey, Sessions: proofs,
		ChannelProofs: []*wire.ChannelProof{{Member: 1}, {Member: 0, Signature: hostProof.Signature}},
	}
}

func (h *testHost) sendProofs(proofs ...*wire.SessionProof) *testReply {
	return h.buildControl(classSession, h.buildProofControl(proofs...)).exchangeRow()
}

func (h *testHost) openSession(session uint32, key pkitest.Key) wire.RefusalReason {
	results := h.sendProofs(h.buildProof(session, key)).message.GetSessions()
	require.Len(h.t, results, 1)
	return results[0].GetRefusal().GetReason()
}

// testRequest is a request whose content and row a test may change before it is queued.
type testRequest struct {
	host    *testHost
	link    *testLink
	content *wire.RequestContent
	row     *wire.RequestRow
	digest  wire.Digest
}

func (h *testHost) buildRequest(class wire.RequestClass, reads ...*wire.Read) *testRequest {
	count := &h.requestCounts[exchange.GetWindowIndex(class)]
	*count++
	h.lastNumber++
	r := &testRequest{
		host: h, link: h.link, row: &wire.RequestRow{Id: h.lastNumber, Route: h.route, IncludesResults: true},
		content: &wire.RequestContent{Class: class, Number: exchange.BuildRequestNumber(class, *count)},
	}
	for _, read := range reads {
		r.content.Reads = wire.AppendPacked(r.content.Reads, read)
	}
	return r
}

func (h *testHost) buildControl(
	class wire.RequestClass, control *wire.RequestControl, reads ...*wire.Read,
) *testRequest {
	r := h.buildRequest(class, reads...)
	r.content.Control = wire.Encode(control)
	return r
}

func (h *testHost) buildWrite(class wire.RequestClass, write *operation.Request) *testRequest {
	r := h.buildRequest(class)
	r.content.Write = write.Encoded
	return r
}

func buildGet(session uint32) *wire.Read {
	return &wire.Read{Session: session, Query: wire.NewGetQuery(servicetest.Key, 0)}
}

func (h *testHost) buildGet() *testRequest { return h.buildRequest(classRead, buildGet(1)) }

// buildHeldGet waits for the next block.
func (h *testHost) buildHeldGet() *testRequest {
	r := h.buildGet()
	r.content.MinSequence = h.Node.GetExecutedSequence() + 1
	return r
}

// sealRow sets the row's content and credential.
func (r *testRequest) sealRow() *testRequest {
	h := r.host
	r.row.Content = wire.Encode(r.content)
	r.digest = exchange.ComputeRequestDigest(r.row.Content)
	r.row.Credential = h.key.AppendCredential(nil, h.channelID, h.bindingVersion, &r.digest)
	return r
}

// queueRow runs no turn. It seals the row unless the test has.
func (r *testRequest) queueRow() *testRequest {
	if r.digest == (wire.Digest{}) {
		r.sealRow()
	}
	r.link.queueItem(exchange.KindRequestRow, r.row)
	return r
}

func (r *testRequest) sendRow() *testRequest {
	r.queueRow().host.runUntilIdle()
	return r
}

func (r *testRequest) exchangeRow() *testReply {
	r.host.t.Helper()
	return r.sendRow().takeReply()
}

// buildRound returns a later round of r.
func (r *testRequest) buildRound(minSequence uint64, selection ...byte) *testRequest {
	round := *r
	round.row = r.row.CloneVT()
	round.row.IsLaterRound, round.row.MinSequence, round.row.Selection = true, minSequence, selection
	return &round
}

func (r *testRequest) hasReply() bool { return len(r.link.answers[r.row.Id]) > 0 }

// testReply is a verified answer with its notice.
type testReply struct {
	*wire.AnswerRow
	message *wire.MemberMessage
	// indexes are those of the statements.
	indexes []int
	results [][]byte
}

func (r *testRequest) takeReply() *testReply {
	t, answers := r.host.t, r.link.answers[r.row.Id]
	t.Helper()
	require.NotEmpty(t, answers, "expected an answer")
	reply := &testReply{AnswerRow: answers[0], message: r.host.takeMessage(r.link, r.content.Number)}
	r.link.answers[r.row.Id] = answers[1:]
	results := reply.Results
	for encoded := range slices.Chunk(reply.Statements, exchange.StatementSize) {
		statement := (*exchange.Statement)(encoded)
		reply.indexes = append(reply.indexes, statement.GetIndex())
		if len(results) == 0 {
			continue
		}
		lastChange, result, rest, err := exchange.CutResult(results)
		require.NoError(t, err)
		claim := exchange.Claim{
			RequestDigest: r.digest, Index: encoded[0], EpochDigest: wire.Digest(reply.EpochDigest), LastChange: lastChange,
			ResultDigest: exchange.ComputeResultDigest(result),
		}
		require.Equal(t, r.host.key.AppendStatement(nil, &claim), encoded, "Q2 violated: the statement is not of its result")
		reply.results, results = append(reply.results, result), rest
	}
	return reply
}

// takeMessage returns the host's first notice on link with this number, or nil.
func (h *testHost) takeMessage(link *testLink, number uint64) *wire.MemberMessage {
	index := slices.IndexFunc(link.notices, func(notice *wire.Notice) bool {
		return notice.Route == h.route && notice.Number == number
	})
	if index < 0 {
		return nil
	}
	notice := link.notices[index]
	link.notices = slices.Delete(link.notices, index, index+1)
	digest := exchange.ComputeNoticeDigest(number, notice.Message)
	require.True(h.t, h.key.VerifyTag(&digest, notice.Tag))
	message := decodeItem[wire.MemberMessage](h.t, notice.Message)
	if message.Bindings != nil {
		h.bindingVersion = uint16(message.Bindings.Version)
	}
	return message
}

func (r *testReply) getRefusal() wire.RefusalReason { return r.message.GetRefusal().GetReason() }

// getReadRefusal returns the refusal of the read at index.
func (r *testReply) getReadRefusal(index int) wire.RefusalReason {
	for pair := range slices.Chunk(r.message.GetReadRefusals(), 2) {
		if int(pair[0]) == index {
			return wire.RefusalReason(pair[1])
		}
	}
	return reasonNone
}

func (r *testReply) hasValue(value string) bool {
	return slices.ContainsFunc(r.results, func(result []byte) bool { return bytes.Contains(result, []byte(value)) })
}

func (h *testHost) requireValue() {
	h.t.Helper()
	reply := h.buildGet().exchangeRow()
	require.True(h.t, reply.hasValue(servicetest.Value), "%v %v", reply.AnswerRow, reply.message)
}

func (h *testHost) getChannel() *Channel { return h.server.channels.findChannel(h.channelID) }
