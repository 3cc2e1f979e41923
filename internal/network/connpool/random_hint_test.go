package connpool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/clientcore/replicatest"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// memoryLink is one connection to a scripted replica.
type memoryLink struct {
	requests chan *wire.ClientMessage
	replies  chan *wire.ReplicaMessage
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *memoryLink) Queue(messages ...wire.Encodable) error {
	for _, message := range messages {
		request := &wire.ClientMessage{}
		if err := request.UnmarshalVT(wire.AppendEncoded(nil, message, message.SizeVT())); err != nil {
			return err
		}
		l.requests <- request
	}
	return nil
}

func (l *memoryLink) Flush() {}
func (l *memoryLink) Close() { l.cancel() }

// memoryCluster serves one Pool without sockets, so that it runs on the clock of synctest.
type memoryCluster struct {
	*replicatest.Cluster
	pool      *Pool
	links     [7]atomic.Pointer[memoryLink]
	dialCount atomic.Int64
}

func startMemoryCluster(t *testing.T) *memoryCluster {
	cluster, err := replicatest.NewCluster(time.Now, nil)
	require.NoError(t, err)
	c := &memoryCluster{Cluster: cluster, pool: NewPool(Config{ClusterID: cluster.Genesis.ClusterID, Members: cluster.Genesis.Epoch.MemberList})}
	c.pool.serveConnection = c.serveConnection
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

func (c *memoryCluster) serveConnection(dial clientcore.Dial, _ string) error {
	const queueLength = 1024
	link, exporter := &memoryLink{requests: make(chan *wire.ClientMessage, queueLength), replies: make(chan *wire.ReplicaMessage, queueLength)}, fmt.Append(nil, c.dialCount.Add(1))
	link.ctx, link.cancel = context.WithCancel(c.pool.lifetime)
	defer link.Close()
	c.links[dial.Member].Store(link)
	replica := c.Replicas[dial.Member].Accept(exporter, func(reply *wire.ReplicaMessage) {
		select {
		case link.replies <- reply:
		case <-link.ctx.Done():
		}
	})
	now := c.pool.lockHost()
	err := c.pool.host.HandleConnected(now, dial.Member, clientcore.Connection{Sender: link, Exporter: exporter, Members: dial.Members})
	c.pool.unlockHost(now)
	for err == nil {
		select {
		case request := <-link.requests:
			replica.HandleMessage(request)
		case reply := <-link.replies:
			now := c.pool.lockHost()
			err = c.pool.host.HandleMessage(now, dial.Member, reply, reply.SizeVT())
			c.pool.unlockHost(now)
		case <-link.ctx.Done():
			err = io.EOF
		}
	}
	return err
}

func (c *memoryCluster) sendHint(member int, subscription uint32, sequence uint64) {
	c.links[member].Load().replies <- &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hints{Hints: &wire.Hints{Subscriptions: []uint32{subscription}, Sequences: []uint64{sequence}}}}
}

func TestR6RandomFalseHintsDelayNoChangeBeyondBound(t *testing.T) {
	for name, test := range map[string]struct {
		// replaceLiar takes a member that has stopped lying. If it is nil, the liars stay the same.
		replaceLiar func(*memoryLink)
		maxDelay    time.Duration
	}{
		"the same liars":              {maxDelay: watchPollInterval + 2*quorum.MaxWatchReadInterval},
		"former liars disconnect":     {replaceLiar: (*memoryLink).Close, maxDelay: watchPollInterval + 2*quorum.MaxWatchReadInterval},
		"former liars stay connected": {replaceLiar: func(*memoryLink) {}, maxDelay: watchPollInterval + 2*quorum.MaxWatchReadInterval + watchReadTimeout},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					checkRandomHints(t, rand.New(rand.NewPCG(seed, 0)), test.replaceLiar, test.maxDelay)
				})
			})
		}
	}
}

func checkRandomHints(t *testing.T, random *rand.Rand, replaceLiar func(*memoryLink), maxDelay time.Duration) {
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
