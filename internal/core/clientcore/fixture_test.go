package clientcore_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testKey = "org1/default/key"
	// localRoundTrip is the latency of a request unless a test sets another.
	localRoundTrip = 200 * time.Microsecond
	// completionTimeout is in simulated time.
	completionTimeout = 30 * time.Second
	// maxFailedProofCount is frontend.maxFailedAuthentications.
	maxFailedProofCount = 16
	openSessionFlag     = 1 << 3
)

var (
	allMembers          = replicatest.AllMembers
	errConnectionClosed = errors.New("connection closed")
)

// fixture drives one Host against scripted replicas, on a simulated clock and without goroutines.
type fixture struct {
	*replicatest.Cluster
	t       testing.TB
	host    *clientcore.Host
	session *clientcore.Session
	now     time.Time
	// events is sorted by time. deadline is that of the host's timer.
	events   []event
	deadline time.Time

	roundTrip time.Duration
	// getReplyDelay, if set, returns how long a reply takes beyond roundTrip.
	getReplyDelay func(member int, request *wire.ClientMessage) time.Duration
	// callerTimeout, if not zero, gives each new request a deadline.
	callerTimeout time.Duration
	replyDelay    time.Duration // Of the request that a replica is handling.
	links         [7]*testLink
	isDown        [7]bool
	dialCount     int
	sent          []sentMessage
	// omitsBinding is set for a member whose connections end at a holder of only its channel key.
	omitsBinding [7]bool
	// uplink and downlink, if set, limit the bandwidth of the host.
	uplink, downlink *sharedLink
}

type event struct {
	time time.Time
	run  func()
}

type sentMessage struct {
	*wire.ClientMessage
	member int
}

// newFixture returns a host that is connected, and whose session is open and known to the log.
func newFixture(t testing.TB, roundTrip time.Duration) *fixture {
	f := &fixture{t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), roundTrip: roundTrip}
	var err error
	f.Cluster, err = replicatest.NewCluster(func() time.Time { return f.now }, nil)
	require.NoError(t, err)
	f.host = clientcore.NewHost(clientcore.Config{
		ClusterID: f.Genesis.ClusterID, Members: f.Genesis.Epoch.MemberList, HostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
	})
	f.session = f.openSession(0, "first")
	return f
}

// openSession returns an operator's session that has written and read, and clears f.sent.
func (f *fixture) openSession(member int, name string) *clientcore.Session {
	session := f.host.NewSession(f.Companies[member].Issue(pki.RoleOperator, name, f.now).Credential)
	f.requireSuccess(f.startWrite(session, f.Companies[member].Name+"/default/key", "initial"))
	f.requireSuccess(f.startGet(session))
	f.runFor(2 * f.roundTrip)
	f.sent = nil
	return session
}

func (f *fixture) scheduleEvent(delay time.Duration, run func()) {
	added := event{time: f.now.Add(delay), run: run}
	f.events = slices.Insert(f.events, sort.Search(len(f.events), func(index int) bool { return f.events[index].time.After(added.time) }), added)
}

func (f *fixture) applyEffects() {
	var effects clientcore.Effects
	f.host.TakeEffects(f.now, &effects)
	f.deadline = effects.Deadline
	for _, dial := range effects.Dials {
		f.scheduleEvent(f.roundTrip, func() { f.connectMember(dial) })
	}
	for _, completed := range effects.Completed {
		owner := completed.Owner.(*request)
		require.False(f.t, owner.isDone, "an operation has completed twice")
		if owner.isDone, owner.err, owner.latency = true, completed.Err, f.now.Sub(owner.startTime); owner.onCompletion != nil {
			f.scheduleEvent(0, owner.onCompletion)
		}
	}
}

// runNextEvent returns false if nothing happens until endTime.
func (f *fixture) runNextEvent(endTime time.Time) bool {
	isTimerNext := !f.deadline.IsZero() && (len(f.events) == 0 || f.deadline.Before(f.events[0].time))
	switch {
	case isTimerNext && !f.deadline.After(endTime):
		require.False(f.t, f.deadline.Before(f.now), "the host's deadline is in the past")
		f.now = f.deadline
	case len(f.events) > 0 && !f.events[0].time.After(endTime):
		next := f.events[0]
		f.now, f.events = next.time, f.events[1:]
		next.run()
	default:
		return false
	}
	f.applyEffects()
	return true
}

func (f *fixture) runFor(duration time.Duration) {
	endTime := f.now.Add(duration)
	for f.runNextEvent(endTime) {
	}
	f.now = endTime
}

func (f *fixture) waitForCompletion(requests ...*request) {
	f.t.Helper()
	endTime := f.now.Add(completionTimeout)
	for index, pending := range requests {
		for !pending.isDone {
			if !f.runNextEvent(endTime) {
				require.FailNow(f.t, "timeout", "request %d has not completed within %s: %s", index, completionTimeout, f.host.DescribeMembers())
			}
		}
	}
}

func (f *fixture) requireSuccess(requests ...*request) {
	f.t.Helper()
	f.waitForCompletion(requests...)
	for index, completed := range requests {
		require.NoError(f.t, completed.err, "request %d", index)
		if completed.write != nil {
			require.Equal(f.t, wire.Code_CODE_OK, completed.write.Result.Code, "request %d", index)
		}
	}
}

// delayReplies delays the replies to all frames of reads and of writes.
func (f *fixture) delayReplies(delay time.Duration) {
	f.getReplyDelay = func(_ int, request *wire.ClientMessage) time.Duration {
		if request.GetRead() == nil && request.GetWrite() == nil {
			return 0
		}
		return delay
	}
}

// listReadFrames returns the first message of each frame of reads in f.sent.
func (f *fixture) listReadFrames() (frames []sentMessage) {
	isListed := map[uint64]bool{}
	for _, message := range f.sent {
		if frame := message.GetRead(); frame != nil && !isListed[frame.Number] {
			isListed[frame.Number], frames = true, append(frames, message)
		}
	}
	return frames
}

func (f *fixture) listReadFrameLengths() (lengths []int) {
	for _, frame := range f.listReadFrames() {
		lengths = append(lengths, len(replicatest.DecodeReads(frame.GetRead())))
	}
	return lengths
}

// listWriteFrames returns the requests in f.sent that went to the first connected member.
func (f *fixture) listWriteFrames() (requests []*operation.Request) {
	member := slices.IndexFunc(f.links[:], func(link *testLink) bool { return !link.isClosed })
	for _, message := range f.sent {
		if message.member == member && message.GetWrite() != nil {
			decoded, err := operation.DecodeRequest(message.GetWrite(), f.Genesis.ClusterID, nil)
			require.NoError(f.t, err)
			requests = append(requests, decoded)
		}
	}
	return requests
}

func (f *fixture) listWriteFrameLengths() (lengths []int) {
	for _, frame := range f.listWriteFrames() {
		lengths = append(lengths, len(frame.Writes))
	}
	return lengths
}

// testLink is both directions of one connection.
type testLink struct {
	fixture  *fixture
	member   int
	exporter []byte
	replica  *replicatest.Connection
	isClosed bool
	// The replica closes the connection at maxFailedProofCount, unless it has accepted a session.
	failedProofCount int
	hasSession       bool
}

func (f *fixture) connectMember(dial clientcore.Dial) {
	if f.dialCount++; f.isDown[dial.Member] {
		f.host.HandleDisconnected(f.now, dial.Member, errConnectionClosed)
		return
	}
	link, exporter := &testLink{fixture: f, member: dial.Member}, fmt.Append(nil, "exporter ", f.dialCount)
	f.links[dial.Member], link.exporter, link.replica = link, exporter, f.Replicas[dial.Member].Accept(exporter, link.deliverReply)
	require.NoError(f.t, f.host.HandleConnected(f.now, dial.Member, clientcore.Connection{Sender: link, Exporter: exporter, Members: dial.Members, RoundTrip: f.roundTrip}))
}

func (l *testLink) Queue(messages ...wire.Encodable) error {
	f := l.fixture
	for _, message := range messages {
		received := &wire.ClientMessage{}
		require.NoError(f.t, received.UnmarshalVT(wire.AppendEncoded(nil, message, message.SizeVT())))
		f.sent = append(f.sent, sentMessage{ClientMessage: received, member: l.member})
		l.transmit(f.uplink, f.roundTrip/2, message.SizeVT(), func() {
			if f.getReplyDelay != nil {
				f.replyDelay = f.getReplyDelay(l.member, received)
			}
			if l.failedProofCount < maxFailedProofCount {
				l.replica.HandleMessage(received)
			}
			f.replyDelay = 0
		})
	}
	return nil
}

func (l *testLink) Close() {
	if f := l.fixture; !l.isClosed {
		l.isClosed = true
		f.scheduleEvent(0, func() { f.host.HandleDisconnected(f.now, l.member, errConnectionClosed) })
	}
}

func (l *testLink) deliverReply(message *wire.ReplicaMessage) {
	f := l.fixture
	if f.omitsBinding[l.member] && message.GetBinding() != nil {
		return
	}
	if message.RequestId&openSessionFlag != 0 && !l.hasSession {
		if l.hasSession = message.GetRefusal() == nil; !l.hasSession {
			if l.failedProofCount++; l.failedProofCount == maxFailedProofCount {
				f.scheduleEvent(f.roundTrip, l.Close)
			}
		}
	}
	encoded := wire.Encode(message)
	delay := f.roundTrip / 2
	if message.RequestId != 0 { // Bindings and epoch records must precede every later reply.
		delay += f.replyDelay
	}
	l.transmit(f.downlink, delay, len(encoded), func() {
		received := &wire.ReplicaMessage{}
		require.NoError(f.t, wire.DecodeBounded(encoded, received))
		if !l.isClosed && f.host.HandleMessage(f.now, l.member, received, len(encoded)) != nil {
			l.Close()
		}
	})
}

func (f *fixture) stopMembers(members ...int) {
	for _, member := range members {
		f.isDown[member] = true
		f.links[member].Close()
	}
	f.runFor(0)
}

// request is the owner of one read or write.
type request struct {
	read                *clientcore.Read
	write               *clientcore.Write
	startTime           time.Time
	isAbandoned, isDone bool
	latency             time.Duration
	err                 error
	onCompletion        func()
	// checksUntilAbandoned, if positive, is the number of the call of IsAbandoned that first returns true.
	checksUntilAbandoned int
}

func (r *request) IsAbandoned() bool {
	r.checksUntilAbandoned--
	r.isAbandoned = r.isAbandoned || r.checksUntilAbandoned == 0
	return r.isAbandoned
}

func (f *fixture) setOwner(started *clientcore.Operation, owner *request) {
	started.Owner = owner
	if f.callerTimeout != 0 {
		started.CallerDeadline = f.now.Add(f.callerTimeout)
	}
}

func (f *fixture) startRead(session *clientcore.Session, query *wire.Query) *request {
	owner := &request{read: &clientcore.Read{Message: wire.Read{Query: query}}, startTime: f.now}
	f.setOwner(&owner.read.Operation, owner)
	f.host.StartRead(f.now, session, owner.read, false)
	f.applyEffects()
	return owner
}

func (f *fixture) startGet(session *clientcore.Session) *request {
	return f.startRead(session, &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: testKey}}})
}

func (f *fixture) startOperation(session *clientcore.Session, step *wire.Operation, isCommand bool) *request {
	transaction := wire.Encode(&wire.Transaction{Operations: []*wire.Operation{step}})
	owner := &request{write: &clientcore.Write{}, startTime: f.now}
	owner.write.Transaction, owner.write.Deadline, owner.write.IsCommand = transaction, f.now.Add(time.Minute), isCommand
	f.setOwner(&owner.write.Operation, owner)
	f.host.StartWrite(f.now, session, owner.write)
	f.applyEffects()
	return owner
}

// startWrite stores value in the key's metadata, which needs no data key.
func (f *fixture) startWrite(session *clientcore.Session, key, value string) *request {
	update := &wire.UpdateMetadata{Key: key, SetCustomMetadata: []*wire.MetadataEntry{{Name: "value", Value: value}}}
	return f.startOperation(session, &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: update}}, false)
}

func (f *fixture) startRevocation(name string) *request {
	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/heptad/operator/" + name}}
	return f.startOperation(f.session, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}}, true)
}

func (f *fixture) startValueRead(key string) *request {
	return f.startRead(f.session, &wire.Query{Kind: &wire.Query_Metadata{Metadata: &wire.MetadataQuery{Key: key}}})
}

// requireValue takes the result of startValueRead.
func (f *fixture) requireValue(read *request, expected string) {
	f.t.Helper()
	f.requireSuccess(read)
	result, err := wire.DecodeQueryResult(read.read.Result)
	require.NoError(f.t, err)
	require.Equal(f.t, wire.Code_CODE_OK, result.Code)
	require.Equal(f.t, expected, result.Metadata.CustomMetadata[0].Value)
}

// startRepeatedly calls start count times, and lets interval pass after each.
func (f *fixture) startRepeatedly(count int, interval time.Duration, start func() *request) (requests []*request) {
	for range count {
		if requests = append(requests, start()); interval > 0 {
			f.runFor(interval)
		}
	}
	return requests
}

func (f *fixture) startDefaultGet() *request   { return f.startGet(f.session) }
func (f *fixture) startDefaultWrite() *request { return f.startWrite(f.session, testKey, "value") }

func findMaxLatency(requests []*request) (latency time.Duration) {
	for _, completed := range requests {
		latency = max(latency, completed.latency)
	}
	return latency
}
