package gatewayloop

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/network/acceptor"
	"github.com/rivenmoor/heptad/internal/network/gatewaylink"
	"github.com/rivenmoor/heptad/internal/network/stripe"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

const testTimeout, pollInterval = time.Minute, 5 * time.Millisecond

// fixture is a running gateway, and members that echo every message of their links.
type fixture struct {
	t       *testing.T
	cluster *pkitest.Cluster
	members *membership.MemberList
	gateway *Gateway
	address string
	// closedCount counts the hosts that have ended, and linkCount the links that the members have accepted.
	closedCount, linkCount atomic.Int64
	// links has the latest link of each member.
	links [wire.MaxMemberCount]atomic.Pointer[stripe.Link]
}

func newFixture(t *testing.T, authenticationTimeout time.Duration) *fixture {
	f := &fixture{t: t, cluster: pkitest.NewCluster(pkitest.Options{Time: time.Now()})}
	f.members = f.cluster.Genesis.Epoch.MemberList
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	startServer := func(member int, timeout time.Duration, serve func(*transport.Conn, *acceptor.Conn)) (address string) {
		key := f.cluster.Companies[member].Issue(pki.RoleReplicaChannel, "", time.Now())
		getCertificate := func() *tls.Certificate { return transport.NewCertificate(key.PrivateKey, key.Chain) }
		config := transport.NewServerConfig(transport.GatewayProtocol, getCertificate, transport.LinkProtocol)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := &acceptor.Acceptor{Listener: listener, MaxUnauthenticated: 100, Timeout: timeout}
		workers.Go(func() {
			server.Run(t.Context(), func(ctx context.Context, accepted *acceptor.Conn) {
				options := BuildLinkOptions(exchange.MaxRequestMessageBytes)
				if conn, err := transport.Accept(ctx, accepted.TCP, config, transport.NewHandshakeLimiter(1), options); err == nil {
					serve(conn, accepted)
				}
			})
		})
		return listener.Addr().String()
	}
	addresses := map[string]string{}
	for member, entry := range f.members.Members {
		addresses[entry.Name] = startServer(member, time.Hour, func(conn *transport.Conn, _ *acceptor.Conn) {
			f.echoMessages(member, conn)
		})
	}
	key := f.cluster.Companies[0].Issue(pki.RoleReplicaChannel, "", time.Now())
	var err error
	f.gateway, err = New(Config{CoreCount: 2, Config: gatewaylink.Config{
		GetMembers:    func() *membership.MemberList { return f.members },
		GetCredential: func() membership.Credential { return key.Credential },
		Addresses:     addresses, Logger: slog.New(slog.DiscardHandler),
	}})
	require.NoError(t, err)
	workers.Go(func() { f.gateway.Run(t.Context()) })
	f.address = startServer(0, authenticationTimeout, func(conn *transport.Conn, accepted *acceptor.Conn) {
		f.gateway.AdoptHost(conn, accepted, func() { f.closedCount.Add(1) })
	})
	f.waitUntil(func() bool { return f.gateway.GetStatistics().LinkedMembers.GetCount() == len(addresses) })
	return f
}

func (f *fixture) echoMessages(member int, conn *transport.Conn) {
	if _, err := conn.ReadFrame(); err != nil {
		return
	}
	link := new(stripe.Registry).UpgradeAccepted(conn)
	defer link.Close()
	f.links[member].Store(link)
	f.linkCount.Add(1)
	gatewaylink.AnswerRequest(conn, nil)
	for message, err := link.ReadFrame(); err == nil; message, err = link.ReadFrame() {
		_ = link.Send(transport.Encoded(message)) // The next read detects a failure.
	}
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, pollInterval)
}

// dialHost returns a connection that has received its first wire.Reachability.
func (f *fixture) dialHost() *transport.Conn {
	config := transport.NewClientConfig(transport.GatewayProtocol, f.members, 0)
	conn, err := transport.Dial(f.t.Context(), f.address, config, HostOptions)
	require.NoError(f.t, err)
	f.t.Cleanup(conn.Close)
	f.readItem(conn, exchange.KindReachability)
	return conn
}

// readItem skips items until one of expectedKind, and returns its payload.
func (f *fixture) readItem(conn *transport.Conn, expectedKind exchange.Kind) []byte {
	for {
		message, err := conn.ReadFrame()
		require.NoError(f.t, err)
		for len(message) > 0 {
			kind, payload, rest, err := exchange.CutItem(message)
			require.NoError(f.t, err)
			if message = rest; kind == expectedKind {
				return payload
			}
		}
	}
}

// requireEcho sends a part of a handshake to member, and expects it back.
func (f *fixture) requireEcho(conn *transport.Conn, member, dataBytes int) {
	part := &wire.HandshakePart{Member: uint32(member), Number: 7, Data: make([]byte, dataBytes)}
	require.NoError(f.t, conn.Send(transport.Encoded(exchange.AppendItem(nil, exchange.KindHandshake, part))))
	require.Equal(f.t, wire.Encode(part), f.readItem(conn, exchange.KindHandshake))
}

func TestHostsReachEveryMemberAndAreCounted(t *testing.T) {
	f := newFixture(t, time.Hour)
	first, second := f.dialHost(), f.dialHost()
	for member := range f.members.Members {
		f.requireEcho(first, member, 100)
		f.requireEcho(second, member, exchange.MaxHandshakeBytes)
	}
	require.Equal(t, 2, f.gateway.GetStatistics().HostCount)
	require.NoError(t, first.Send(transport.Encoded{byte(exchange.KindRequest), 100}))
	_, err := first.ReadFrame()
	require.Error(t, err, "a truncated item closes the connection")
	f.waitUntil(func() bool { return f.closedCount.Load() == 1 })
	require.Equal(t, 1, f.gateway.GetStatistics().HostCount)
}

func TestInvalidStepClosesItsLinkWhichIsDialedAgain(t *testing.T) {
	f := newFixture(t, time.Hour)
	host, linkCount := f.dialHost(), f.linkCount.Load()
	step := exchange.AppendItem(nil, exchange.KindMemberListStep, exchange.Bytes("invalid"))
	require.NoError(t, f.links[2].Load().Send(transport.Encoded(step)))
	f.waitUntil(func() bool { return f.linkCount.Load() > linkCount && f.gateway.GetStatistics().LinkedMembers.Has(2) })
	f.requireEcho(host, 2, 100)
}

func TestHostWithoutASessionIsClosedAfterTheTimeout(t *testing.T) {
	f := newFixture(t, 2*time.Second)
	_, err := f.dialHost().ReadFrame()
	require.Error(t, err)
	f.waitUntil(func() bool { return f.closedCount.Load() == 1 })
}

func TestFullShardStartsAnotherWithItsOwnLinks(t *testing.T) {
	f := newFixture(t, time.Hour)
	first := f.gateway.listShards()[0]
	first.hostCount.Add(fullHostCount)
	f.waitUntil(func() bool {
		f.dialHost().Close()
		shards := f.gateway.listShards()
		return len(shards) == 2 && shards[1].getLinkedMembers() == first.getLinkedMembers()
	})
	f.requireEcho(f.dialHost(), 1, 100)
	require.Positive(t, f.gateway.listShards()[1].getStatistics().HostCount)
	require.GreaterOrEqual(t, f.linkCount.Load(), int64(2*f.members.GetMemberCount()))
}

func TestTickIsLongerOnceEveryQuorumHasADistantMember(t *testing.T) {
	const near, distant = time.Millisecond, 30 * time.Millisecond
	require.Equal(t, localTick, selectTick(5, []time.Duration{near, near, near, near, near, distant, distant}))
	require.Equal(t, wideAreaTick, selectTick(5, []time.Duration{near, near, near, near, distant, distant, distant}))
	require.Equal(t, localTick, selectTick(5, []time.Duration{near, distant}), "no quorum is linked")
}

func TestFloodingHostIsReadAtABoundedRate(t *testing.T) {
	f := newFixture(t, time.Hour)
	host, startTime := f.dialHost(), time.Now()
	const messageCount, unknownKind = 5000, 200
	for range messageCount {
		require.NoError(t, host.Queue(transport.Encoded{unknownKind, 0}))
	}
	f.requireEcho(host, 0, 100)
	require.Greater(t, time.Since(startTime), messageCount*messageCost*anonymousCostFactor-maxReadDebt-10*localTick)
}

func TestLargestIncompleteMessageIsEvictedAtTheLimit(t *testing.T) {
	f := newFixture(t, time.Hour)
	shard := f.gateway.listShards()[0]
	shard.loop.Post(func() { shard.uploads.maxBytes = 400 << 10 })
	small, large := f.dialHost(), f.dialHost()
	const unknownKind = 200
	buildMessage := func(byteCount int) []byte {
		return exchange.AppendItem(nil, unknownKind, make(exchange.Bytes, byteCount))
	}
	for range 5 { // Complete messages hold no memory.
		require.NoError(t, small.SendBulk(buildMessage(100<<10)))
	}
	small.WaitForBulkSpace(0)
	f.requireEcho(small, 0, 100)
	require.NoError(t, large.SendBulk(buildMessage(1<<20)))
	_, err := large.ReadFrame()
	require.Error(t, err)
	f.requireEcho(small, 0, 100)
}
