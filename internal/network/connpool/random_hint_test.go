package connpool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/core/watcher"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/testing/channeltest"
	"github.com/rivenmoor/heptad/internal/testing/racetest"
	"github.com/rivenmoor/heptad/internal/wire"
)

// memoryCluster serves one Pool without sockets, so that it runs on the clock of synctest.
type memoryCluster struct {
	*replicatest.Cluster
	pool  *Pool
	links [7]atomic.Pointer[channeltest.Conn]
}

func startMemoryCluster(t *testing.T) *memoryCluster {
	cluster, err := replicatest.NewCluster(time.Now, nil)
	require.NoError(t, err)
	c := &memoryCluster{Cluster: cluster, pool: NewPool(Config{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList})}
	c.pool.dialProtocol = c.dialGateway
	resetWaiters := func() { waiters = sync.Pool{New: waiters.New} } // A channel must not enter or leave a bubble.
	resetWaiters()
	t.Cleanup(resetWaiters)
	t.Cleanup(c.pool.Close)
	c.SetScript(replicatest.EditResults(func(read *wire.Read, result *wire.QueryResult) bool {
		for _, watch := range read.WatchReads {
			changes := &wire.ChangesQuery{KeyOrPrefix: watch.KeyOrPrefix, From: watch.From, ThroughSequence: &read.ThroughSequence}
			answer, err := c.Machine.Read(c.Companies[0].Operator.Identity, &wire.Query{Kind: &wire.Query_Changes{Changes: changes}}, mvcc.Latest)
			assert.NoError(t, err)
			result.Code, result.WatchResults = wire.Code_CODE_OK, append(result.WatchResults, answer.Result)
		}
		return len(read.WatchReads) > 0
	}), replicatest.AllMembers...)
	return c
}

func (c *memoryCluster) dialGateway(
	ctx context.Context, address string, clientConfig *tls.Config, _ time.Duration,
	handshake transport.HandshakeFunc[*transport.Conn],
) (*transport.Conn, error) {
	gateway := &channeltest.Gateway{Reachable: 1<<len(c.links) - 1}
	gateway.GetCertificate = func(member int) *tls.Certificate {
		return transport.NewCertificate(c.Replicas[member].ChannelKey.PrivateKey, c.Replicas[member].ChannelKey.Chain)
	}
	gateway.ServeChannel = func(member int, conn *channeltest.Conn) {
		c.links[member].Store(conn)
		channeltest.ServeScriptedReplica(c.Replicas[member], conn)
	}
	owner := slices.IndexFunc(c.Genesis.Epoch.Members, func(member *wire.Member) bool { return member.ClientAddress == address })
	config := transport.NewServerConfig(transport.GatewayProtocol, func() *tls.Certificate { return gateway.GetCertificate(owner) })
	dialed, accepted := net.Pipe()
	go func() {
		if conn, err := transport.Accept(c.pool.lifetime, accepted, config, transport.NewHandshakeLimiter(1), transport.Options{}); err == nil {
			gateway.ServeHost(c.pool.lifetime, conn)
		}
	}()
	return handshake(ctx, dialed, clientConfig)
}

func (c *memoryCluster) sendHint(member int, subscription uint32, sequence uint64) {
	_ = c.links[member].Load().Send(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: &wire.Hints{Subscriptions: []uint32{subscription}, Sequences: []uint64{sequence}}}}) // A closed channel loses its hints.
}

func TestR6RandomFalseHintsDelayNoChangeBeyondBound(t *testing.T) {
	for name, test := range map[string]struct {
		// replaceLiar takes a member that has stopped lying. If it is nil, the liars stay the same.
		replaceLiar func(*channeltest.Conn)
		maxDelay    time.Duration
	}{
		"the same liars": {
			maxDelay: watcher.CheckInterval + 2*quorum.MaxWatchReadInterval,
		},
		"former liars disconnect": {
			replaceLiar: (*channeltest.Conn).Close, maxDelay: watcher.CheckInterval + 2*quorum.MaxWatchReadInterval,
		},
		"former liars stay connected": {
			replaceLiar: func(*channeltest.Conn) {},
			maxDelay:    watcher.CheckInterval + 2*quorum.MaxWatchReadInterval + watcher.ReadTimeout,
		},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				racetest.RunInBubble(t, func(t *testing.T) {
					checkRandomHints(t, rand.New(rand.NewPCG(seed, 0)), test.replaceLiar, test.maxDelay)
				})
			})
		}
	}
}

func checkRandomHints(t *testing.T, random *rand.Rand, replaceLiar func(*channeltest.Conn), maxDelay time.Duration) {
	const stepCount, stepInterval = 300, 200 * time.Millisecond
	c, keys := startMemoryCluster(t), []string{"org1/default/first", "org1/default/second"}
	session := c.pool.NewSession(c.Companies[0].Operator.Credential)
	var mutex sync.Mutex
	var writeTimes sync.Map // By sequence number.
	written, delivered := map[string][]uint64{}, map[string][]uint64{}
	for _, key := range keys {
		watch, err := session.Watch(t.Context(), key, Cursor{})
		require.NoError(t, err)
		go func() {
			for err := error(nil); err == nil || errors.Is(err, ErrNoQuorum); {
				var pages []*wire.ChangePage
				pages, err = watch.Next(t.Context())
				mutex.Lock()
				for _, page := range pages {
					for change := range page.IterateChanges() {
						writeTime, _ := writeTimes.Load(change.Sequence)
						assert.LessOrEqual(t, time.Since(writeTime.(time.Time)), maxDelay, "sequence=%d", change.Sequence)
						delivered[key] = append(delivered[key], change.Sequence)
					}
				}
				mutex.Unlock()
			}
		}()
	}

	liars := random.Perm(len(c.links))[:c.pool.GetMembers().GetFaultCount()]
	for range stepCount {
		time.Sleep(stepInterval)
		synctest.Wait()
		head, member, index := c.Machine.GetExecutedSequence(), random.IntN(len(c.links)), random.IntN(len(keys))
		switch action := random.IntN(20); {
		case action < 4:
			update := &wire.Operation{Kind: &wire.Operation_UpdateMetadata{UpdateMetadata: &wire.UpdateMetadata{Key: keys[index]}}}
			writeTimes.Store(head+1, time.Now())
			_, err := session.Write(t.Context(), Payload{Transaction: wire.Encode(&wire.Transaction{Operations: []*wire.Operation{update}})})
			require.NoError(t, err)
			written[keys[index]] = append(written[keys[index]], head+1)
			for member := range random.IntN(len(c.links)) { // The other true hints are lost.
				c.sendHint(member, uint32(index+1), head+1)
			}
		case action == 4:
			c.links[member].Load().Close()
		case action == 5 && replaceLiar != nil:
			replaceLiar(c.links[liars[0]].Load())
			liars = append(liars[1:], member)
		default:
			sequences := []uint64{0, random.Uint64N(head + 1), head + 1, head + 1000, 1 << 60, math.MaxUint64}
			c.sendHint(liars[random.IntN(len(liars))], random.Uint32N(uint32(len(keys)+2)), sequences[random.IntN(len(sequences))])
		}
	}
	time.Sleep(maxDelay)
	synctest.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, written, len(keys))
	require.Equal(t, written, delivered)
}
