package host_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	ms      = time.Millisecond
	testKey = "org1/default/key"
	// companyGatewayCount gateways precede the embedded ones in fixture.gateways.
	companyGatewayCount = 2
	memberCount         = 7
	hostDelay           = ms / 10
	// completionTimeout is in simulated time.
	completionTimeout = 30 * time.Second
)

var (
	allMembers = replicatest.AllMembers
	// A quorum takes 39 ms of siteRoundTrips.
	localRoundTrips = repeatRoundTrip(ms)
	siteRoundTrips  = [memberCount]time.Duration{ms, ms, 31 * ms, 31 * ms, 39 * ms, 39 * ms, 78 * ms}

	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
)

func repeatRoundTrip(roundTrip time.Duration) [memberCount]time.Duration {
	return [memberCount]time.Duration(slices.Repeat([]time.Duration{roundTrip}, memberCount))
}

// fixture drives one Host through real gateway cores to scripted replicas, on a simulated clock.
type fixture struct {
	*replicatest.Cluster
	t       testing.TB
	host    *host.Host
	session *host.Session
	now     time.Time
	// events is sorted by time. deadline is that of the host's timer.
	events   []event
	deadline time.Time

	roundTrips [memberCount]time.Duration
	gateways   []*gateway
	members    [memberCount]member
	// requests holds all that the host has sent, and hints all that it has passed on.
	requests []sentRequest
	hints    []host.Hints
	reads    []*operation
}

type event struct {
	time time.Time
	run  func()
}

type member struct {
	channels map[uint64]*replicatest.Translator
	// These are the last channel.
	latest     *replicatest.Translator
	connection *replicatest.Connection
	exporter   []byte
	// pauseEndTime is when the member's process continues.
	pauseEndTime   time.Time
	editNotice     func(*wire.MemberMessage)
	editAnswer     func(*wire.AnswerRow)
	handshakeCount int
}

type sentRequest struct {
	*wire.HostRequest
	content *wire.RequestContent
	control *wire.RequestControl
	gateway int
}

// filter may change an item in place, or return false to drop it.
type filter func(kind exchange.Kind, payload []byte) bool

func dropAll(exchange.Kind, []byte) bool { return false }

// gateway is a real core, whose connections to the host can be Byzantine.
type gateway struct {
	f        *fixture
	index    int
	core     *assembler.Gateway
	turnTime time.Time
	links    [memberCount]*sink
	// isDown refuses dials. extraDelay applies to messages for the host.
	isDown, ignoresDials bool
	extraDelay           time.Duration
	fromHost, toHost     filter
	connection           *host.Connection
	toCore               *sink
}

// sink passes a copy of each message to deliver after delay.
type sink struct {
	f        *fixture
	getDelay func() time.Duration
	deliver  func(message []byte)
	isClosed bool
	// intercept, if set, takes each message at once in place of deliver.
	intercept func(message []byte)
	// lastTime keeps the messages in order.
	lastTime time.Time
}

func (s *sink) Send(message []byte) {
	if s.intercept != nil {
		s.intercept(message)
		return
	}
	message = bytes.Clone(message)
	delay := max(s.getDelay(), s.lastTime.Sub(s.f.now))
	if s.lastTime = s.f.now.Add(delay); !s.isClosed {
		s.f.schedule(delay, func() { s.deliver(message) })
	}
}

func (s *sink) SendBulk(message []byte) { s.Send(message) }
func (s *sink) GetQueuedBytes() int     { return 0 }
func (s *sink) Close()                  { s.isClosed = true }

// newColdFixture returns a host that has not connected.
func newColdFixture(t testing.TB, roundTrips [memberCount]time.Duration) *fixture {
	f := &fixture{t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), roundTrips: roundTrips}
	var err error
	f.Cluster, err = replicatest.NewCluster(func() time.Time { return f.now }, nil)
	require.NoError(t, err)
	for index := range companyGatewayCount + memberCount {
		getMembers := func() assembler.Members { return f.Genesis.Epoch.MemberList }
		g := &gateway{f: f, index: index, core: assembler.New(assembler.Config{GetMembers: getMembers}, f.now)}
		f.gateways = append(f.gateways, g)
		for member := range memberCount {
			g.connectLink(member)
		}
	}
	f.replaceHost(companyGatewayCount)
	return f
}

func (f *fixture) replaceHost(gatewayCount int) {
	f.host = host.New(host.Config{
		ClusterID: f.Genesis.ClusterID, Members: f.Genesis.Epoch.MemberList, GatewayCount: gatewayCount, Driver: f,
		HostKey: signature.NewEd25519Signer(signature.GenerateKey(rand.Reader)),
	})
	f.session = f.newSession("first")
}

// newFixture returns a host with a standby and a full budget, whose session is open and known to the log.
func newFixture(t testing.TB, roundTrips [memberCount]time.Duration) *fixture {
	f := newColdFixture(t, roundTrips)
	f.requireSuccess(f.startPut(f.session, testKey, "initial"))
	for range 3 {
		f.requireSuccess(f.startGet(f.session))
		f.runFor(time.Second)
	}
	f.requests = nil
	return f
}

func (f *fixture) newSession(name string) *host.Session {
	return f.host.NewSession(f.Companies[0].Issue(pki.RoleOperator, name, f.now).Credential)
}

func (f *fixture) schedule(delay time.Duration, run func()) {
	added := event{time: f.now.Add(delay), run: run}
	position := sort.Search(len(f.events), func(index int) bool { return f.events[index].time.After(added.time) })
	f.events = slices.Insert(f.events, position, added)
}

func (f *fixture) applyEffects() {
	var effects host.Effects
	f.host.TakeEffects(f.now, &effects)
	f.deadline, f.hints = effects.Deadline, append(f.hints, effects.Hints...)
	for _, missing := range effects.MissingKeys {
		missing.Fetcher.StartFetch(missing.Key, missing.ScopeLength, missing.Version)
	}
	for _, completed := range effects.Completed {
		owner := completed.Owner.(*operation)
		require.False(f.t, owner.isDone, "an operation has completed twice")
		owner.isDone, owner.err, owner.latency = true, completed.Err, f.now.Sub(owner.startTime)
		if owner.onCompletion != nil {
			f.schedule(0, owner.onCompletion)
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
		f.applyEffects()
	case len(f.events) > 0 && !f.events[0].time.After(endTime):
		next := f.events[0]
		f.now, f.events = next.time, f.events[1:]
		next.run()
	default:
		return false
	}
	return true
}

func (f *fixture) runFor(duration time.Duration) {
	endTime := f.now.Add(duration)
	for f.runNextEvent(endTime) {
	}
	f.now = endTime
}

// findGateway returns the index in f.gateways.
func findGateway(connection *host.Connection) int {
	if connection.Member == host.NoMember {
		return connection.Index
	}
	return companyGatewayCount + connection.Member
}

func (f *fixture) getCurrentGateway() int { return findGateway(f.host.GetCurrentGateway()) }

// DialGateway implements host.Driver.
func (f *fixture) DialGateway(connection *host.Connection) {
	g := f.gateways[findGateway(connection)]
	if g.ignoresDials {
		return
	}
	f.schedule(4*hostDelay, func() {
		defer f.applyEffects()
		if g.isDown {
			f.host.HandleDisconnected(f.now, connection, errRefused)
			return
		}
		toHost := &sink{f: f, getDelay: func() time.Duration { return hostDelay + g.extraDelay }}
		toHost.deliver = func(message []byte) { f.deliverToHost(connection, applyFilter(g.toHost, message)) }
		served := g.core.AddHost(f.now, toHost)
		toCore := &sink{f: f, getDelay: func() time.Duration { return hostDelay }, deliver: func(message []byte) {
			applyFilter(g.recordRequest, message)
			require.NoError(f.t, served.HandleMessage(f.now, applyFilter(g.fromHost, message)))
			g.finishTurn()
		}}
		g.connection, g.toCore = connection, toCore
		g.finishTurn()
		f.host.HandleConnected(f.now, connection, toCore)
	})
}

func (f *fixture) deliverToHost(connection *host.Connection, message []byte) {
	require.NoError(f.t, f.host.HandleMessage(f.now, connection, message))
	clear(message) // The host must not have retained it.
	f.applyEffects()
}

// sendItem has a gateway tell the host anything.
func (g *gateway) sendItem(kind exchange.Kind, payload wire.Encodable) {
	message := exchange.AppendItem(nil, kind, payload)
	g.f.schedule(hostDelay, func() { g.f.deliverToHost(g.connection, message) })
}

func (g *gateway) resetConnection() {
	g.toCore.Close()
	g.f.host.HandleDisconnected(g.f.now, g.connection, errReset)
	g.f.applyEffects()
}

func applyFilter(isKept filter, message []byte) (kept []byte) {
	for len(message) > 0 {
		kind, payload, rest, _ := exchange.CutItem(message)
		if message = rest; isKept == nil || isKept(kind, payload) {
			kept = exchange.AppendItem(kept, kind, exchange.Bytes(payload))
		}
	}
	return kept
}

func decodeRequest(payload []byte) sentRequest {
	sent := sentRequest{HostRequest: &wire.HostRequest{}, content: &wire.RequestContent{}, control: &wire.RequestControl{}}
	err := sent.UnmarshalVT(payload)
	_, contentErr := exchange.DecodeContent(sent.Content, sent.content)
	if err := cmp.Or(err, contentErr, sent.control.UnmarshalVT(sent.content.Control)); err != nil {
		panic(err)
	}
	return sent
}

func (g *gateway) recordRequest(kind exchange.Kind, payload []byte) bool {
	if kind == exchange.KindRequest {
		sent := decodeRequest(payload)
		sent.gateway = g.index
		g.f.requests = append(g.f.requests, sent)
	}
	return false
}

func (g *gateway) finishTurn() {
	deadline := g.core.FinishTurn(g.f.now)
	if !deadline.IsZero() && (!g.turnTime.After(g.f.now) || deadline.Before(g.turnTime)) {
		g.turnTime = deadline
		g.f.schedule(deadline.Sub(g.f.now), g.finishTurn)
	}
}

func (g *gateway) connectLink(index int) {
	f, m := g.f, &g.f.members[index]
	getDelay := func() time.Duration { return f.roundTrips[index] / 2 }
	toMember, toGateway := &sink{f: f, getDelay: getDelay}, &sink{f: f, getDelay: getDelay}
	toGateway.deliver = func(message []byte) {
		if g.links[index] == toMember {
			require.NoError(f.t, g.core.HandleLinkMessage(f.now, index, message))
			g.finishTurn()
		}
	}
	link := &replicatest.Link{FindChannel: func(id uint64) *replicatest.Translator { return m.channels[id] }}
	link.Send = func(kind exchange.Kind, payload wire.Encodable) {
		if answer, isAnswer := payload.(*wire.AnswerRow); isAnswer && m.editAnswer != nil {
			m.editAnswer(answer)
		}
		toGateway.Send(exchange.AppendItem(nil, kind, payload))
	}
	toMember.deliver = func(message []byte) {
		f.schedule(max(0, m.pauseEndTime.Sub(f.now)), func() {
			applyFilter(func(kind exchange.Kind, payload []byte) bool {
				if kind == exchange.KindHandshake {
					f.acceptHandshake(index, link, payload)
				} else {
					link.HandleRow(payload)
				}
				return false
			}, message)
		})
	}
	g.links[index] = toMember
	g.core.SetLink(f.now, index, toMember)
}

func (g *gateway) disconnectLink(member int) {
	g.links[member] = nil
	g.core.SetLink(g.f.now, member, nil)
	g.finishTurn()
}

func (f *fixture) stopMembers(members ...int) {
	for _, member := range members {
		f.members[member].channels = nil
		for _, g := range f.gateways {
			g.disconnectLink(member)
		}
	}
}

func (f *fixture) startMembers(members ...int) {
	for _, member := range members {
		for _, g := range f.gateways {
			g.connectLink(member)
		}
	}
}

// pipe is a handshake of one round trip, in which the member echoes the exporter value.
type pipe struct {
	f         *fixture
	handshake *host.Handshake
}

// StartHandshake implements host.Driver.
func (f *fixture) StartHandshake(handshake *host.Handshake) channel.Pipe {
	f.schedule(0, func() {
		f.host.SendHandshake(handshake, []byte(rand.Text()))
		f.applyEffects()
	})
	f.schedule(10*time.Second, func() {
		f.host.EndHandshake(f.now, handshake, nil, errReset)
		f.applyEffects()
	})
	return pipe{f: f, handshake: handshake}
}

func (p pipe) Abort() {}

func (p pipe) Deliver(received []byte) {
	exporter := bytes.Clone(received)
	p.f.schedule(0, func() {
		p.f.host.EndHandshake(p.f.now, p.handshake, exporter, nil)
		p.f.applyEffects()
	})
}

func (f *fixture) acceptHandshake(index int, link *replicatest.Link, payload []byte) {
	part, m := &wire.HandshakePart{}, &f.members[index]
	if require.NoError(f.t, part.UnmarshalVT(payload)); len(part.Data) == 0 {
		return
	}
	m.handshakeCount++
	m.exporter = part.Data
	m.latest = replicatest.NewTranslator(index, part.Data)
	m.connection = f.Replicas[index].Accept(part.Data, m.latest.HandleReply)
	m.latest.HandleRequest = m.connection.HandleMessage
	m.latest.EditNotice = func(message *wire.MemberMessage) {
		if m.editNotice != nil {
			m.editNotice(message)
		}
	}
	if m.channels == nil {
		m.channels = map[uint64]*replicatest.Translator{}
	}
	m.channels[m.latest.GetID()] = m.latest
	link.Send(exchange.KindHandshake, part)
}

// editNotices sets member.editNotice.
func (f *fixture) editNotices(edit func(*wire.MemberMessage), members ...int) {
	for _, member := range members {
		f.members[member].editNotice = edit
	}
}

func (f *fixture) countRequests(isCounted func(sentRequest) bool) (count int) {
	for _, sent := range f.requests {
		if isCounted(sent) {
			count++
		}
	}
	return count
}
