package replica

import (
	"context"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/service"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	testTimeout  = racetest.Slowdown * 20 * time.Second
	pollInterval = 2 * time.Millisecond
)

// scriptedNode stands in for the protocol, so that a test decides what the sockets must deliver.
type scriptedNode struct {
	*membership.MemberList
	clusterID        wire.Digest
	serving          atomic.Pointer[node.ServingState]
	executedSequence atomic.Uint64
	resultBytes      atomic.Int64
	// beforeDenial, if not nil, runs in each query for the changes of deniedKey.
	beforeDenial atomic.Pointer[func()]

	mutex        sync.Mutex
	admissionErr error
	events       []node.Event
	messages     []*wire.PeerMessage
	effects      node.Effects
}

func (n *scriptedNode) HandleEvent(_ time.Time, event node.Event) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.events = append(n.events, event)
}

func (n *scriptedNode) TakeEffects(now time.Time) node.Effects {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	effects := n.effects
	n.effects, effects.Deadline = node.Effects{}, now.Add(time.Hour)
	return effects
}

func (n *scriptedNode) GetStatus(time.Time) node.Status {
	return node.Status{Epoch: n.serving.Load().Epoch}
}

func (n *scriptedNode) Close() {}

func (n *scriptedNode) IsPrimary() bool { return false }

func (n *scriptedNode) DecodeMessage(_ int, message *wire.PeerMessage) (node.MessageReceived, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.messages = append(n.messages, message)
	return node.MessageReceived{}, nil
}

func (n *scriptedNode) AdmitRequest(encoded []byte, _ time.Time) (admission node.Admission) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if admission.Request, admission.Err = operation.DecodeRequest(encoded, n.clusterID, nil); admission.Err == nil {
		admission.Signer, admission.Err = &membership.Identity{}, n.admissionErr
	}
	return admission
}

func (n *scriptedNode) GetServingState() *node.ServingState { return n.serving.Load() }

func (n *scriptedNode) GetExecutedSequence() uint64 { return n.executedSequence.Load() }

func (n *scriptedNode) Read(reader *membership.Identity, query *wire.Query, _ uint64, _ bool) (*wire.ReadAnswer, error) {
	serving := n.serving.Load()
	if serving.ActiveKey == nil {
		return nil, node.ErrNotServing
	}
	if changes := query.GetChanges(); changes != nil {
		return n.answerChanges(changes), nil
	}
	return &wire.ReadAnswer{EpochDigest: serving.Epoch.Digest[:], Result: append([]byte(reader.ID), make([]byte, n.resultBytes.Load())...)}, nil
}

func listEvents[Kind node.Event](n *scriptedNode) []Kind {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var events []Kind
	for _, event := range n.events {
		if typed, isKind := event.(Kind); isKind {
			events = append(events, typed)
		}
	}
	return events
}

func waitForEvents[Kind node.Event](t testing.TB, n *scriptedNode, count int) []Kind {
	t.Helper()
	require.Eventually(t, func() bool { return len(listEvents[Kind](n)) >= count }, testTimeout, pollInterval)
	return listEvents[Kind](n)
}

func (n *scriptedNode) listMessages() []*wire.PeerMessage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.messages)
}

// fixture runs the sockets and the node loop of member 0 around a scriptedNode. The test owns the
// peer listeners of the other members.
type fixture struct {
	*replica
	t             testing.TB
	cluster       *pkitest.Cluster
	script        *scriptedNode
	clientAddress string
	peerListeners []net.Listener
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startFixture(t testing.TB, fileLimit int) *fixture {
	return startFixtureWith(t, fileLimit, (*replica).openResponder)
}

func startFixtureWith(t testing.TB, fileLimit int, openPath func(*replica) error) *fixture {
	f := &fixture{t: t}
	f.cluster = pkitest.NewCluster(pkitest.Options{Time: time.Now(), EditMember: func(_ int, member *wire.Member) {
		f.peerListeners = append(f.peerListeners, listenOnLoopback(t))
		member.PeerAddress = f.peerListeners[len(f.peerListeners)-1].Addr().String()
	}})
	f.script = &scriptedNode{MemberList: f.cluster.Genesis.Epoch.MemberList, clusterID: f.cluster.Genesis.ClusterID}
	f.setServingState(f.cluster.Genesis.Epoch, f.cluster.Companies[0].ActiveKey)
	f.replica = newReplica(f.cluster.Genesis, f.cluster.Genesis.Epoch.MemberList, 0, nil, slog.New(slog.DiscardHandler))
	f.node, f.walWriter = f.script, newWALWriter(nil, f.replica)
	f.audit = f.newAuditRecorder(&config.Replica{}, vfs.NewMem(), "spool")
	f.storeNewCredentials()
	resumptionKey, keyErr := channel.DeriveResumptionKey(f.genesis.ClusterID, f.cluster.Companies[0].GenerateKey())
	require.NoError(t, keyErr)
	f.resumptionKey, f.fileLimit = resumptionKey, fileLimit
	require.NoError(t, openPath(f.replica))
	clientListener := listenOnLoopback(t)
	f.clientAddress = clientListener.Addr().String()

	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- f.serveNetwork(ctx, clientListener, f.peerListeners[0]) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-result)
	})
	return f
}

func (f *fixture) issueCredentials(member int) *channelCredentials {
	company := f.cluster.Companies[member]
	key, peerSigning := company.Issue(pki.RoleReplicaChannel, "", time.Now()), company.Issue(pki.RoleReplicaSigning, "", time.Now())
	return &channelCredentials{
		Credentials: service.Credentials{Channel: key.Credential, PeerSigning: peerSigning.Credential,
			NotAfter: key.Identity.NotAfter},
		certificate: transport.NewCertificate(key.PrivateKey, key.Chain),
	}
}

func (f *fixture) storeNewCredentials() { f.credentials.Store(f.issueCredentials(0)) }

func (f *fixture) setServingState(epoch *membership.Epoch, key pkitest.Key) {
	f.script.serving.Store(&node.ServingState{Epoch: epoch, Members: epoch.MemberList, ActiveKey: &node.SigningKey{Signer: key.Signer, Chain: key.Chain, NotAfter: key.Identity.NotAfter}})
}

// emitEffects returns once the node loop has taken effects.
func (f *fixture) emitEffects(effects node.Effects) {
	effects.Deadline = time.Now()
	f.script.mutex.Lock()
	f.script.effects = effects
	f.script.mutex.Unlock()
	f.inbox.hasEvents.signal()
	require.Eventually(f.t, func() bool {
		f.script.mutex.Lock()
		defer f.script.mutex.Unlock()
		return f.script.effects.Deadline.IsZero()
	}, testTimeout, pollInterval)
}

func (f *fixture) getCounter(name string) uint64 {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	return f.monitor.counters[name]
}

func (f *fixture) dialReplica(protocol transport.Protocol, address string, options transport.Options) *transport.Conn {
	options.IdleTimeout = testTimeout
	conn, err := transport.Dial(context.Background(), address, transport.NewClientConfig(protocol, f.genesis.Epoch.MemberList, 0), options)
	require.NoError(f.t, err)
	f.t.Cleanup(conn.Close)
	return conn
}

func (n *scriptedNode) ReadInBatch(
	_ *state.ReadBatch, reader *state.Reader, query *wire.Query, sequence uint64, options state.ReadOptions,
) (*wire.ReadAnswer, error) {
	return n.Read(reader.Identity, query, sequence, options.IncludesResult)
}

const testFileLimit = 20_000

type frameSource interface {
	ReadFrame() ([]byte, error)
	Close()
}

func requireClosedByReplica(t *testing.T, conn frameSource) {
	t.Helper()
	timeout := time.AfterFunc(testTimeout, conn.Close)
	var err error
	for err == nil {
		_, err = conn.ReadFrame()
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, timeout.Stop(), "the replica has not closed the connection")
}

func (*scriptedNode) PrefetchReads(*state.ReadBatch, []state.PlannedRead) {}
