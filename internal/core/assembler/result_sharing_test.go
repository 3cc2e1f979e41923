package assembler

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// quorumLatency is the latency of a read without any delay by its source.
const quorumLatency = 41 * ms

var deniedResult = wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_ADMITTED})

func buildValueResult(version uint64) []byte {
	return wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_OK, Value: &wire.KeyValue{
		Version: &wire.VersionMetadata{DataKeyVersion: 2}, Ciphertext: make([]byte, 2<<10), CurrentVersion: version,
	}})
}

// valueNetwork has members that answer every get with a value of 2 KiB, or deny it to the revoked host.
type valueNetwork struct {
	*network
	reader, revoked *fakeHost
}

func newValueNetwork(t *testing.T) *valueNetwork {
	n := &valueNetwork{network: newWarmNetwork(t)}
	n.reader, n.revoked = n.addHost(), n.addHost()
	for _, member := range n.members {
		member.changeResult = func(route uint32, lastChange uint64) ([]byte, uint64) {
			if route == n.revoked.route {
				return deniedResult, 0
			}
			return buildValueResult(lastChange), lastChange
		}
	}
	t.Cleanup(func() {
		n.runFor(time.Minute)
		n.checkIdle()
		require.Empty(t, n.gateway.fetches)
	})
	return n
}

// newCachedNetwork returns a network whose gateway has version 0 of "key" in its cache.
func newCachedNetwork(t *testing.T) *valueNetwork {
	n := newValueNetwork(t)
	n.checkValues(0, quorumLatency, n.reader.sendGets(0, &wire.HostRequest{}, "key"))
	require.Equal(t, 1, n.countFetches())
	return n
}

func (h *fakeHost) sendGets(minSequence uint64, header *wire.HostRequest, keys ...string) *sentRequest {
	content := &wire.RequestContent{MinSequence: minSequence}
	for _, key := range keys {
		read := &wire.Read{Session: h.route, Query: wire.NewGetQuery(key, 0)}
		content.Reads = protowire.AppendBytes(content.Reads, wire.Encode(read))
	}
	return h.send(content, header)
}

func (h *fakeHost) sendGet() *sentRequest { return h.sendGets(0, &wire.HostRequest{}, "key") }

// sendBurst has count new hosts get "key" in one turn.
func (n *valueNetwork) sendBurst(count int, minSequence uint64) (sent []*sentRequest) {
	for range count {
		sent = append(sent, n.addHost().sendGets(minSequence, &wire.HostRequest{}, "key"))
	}
	return sent
}

func (n *valueNetwork) writeValue(sequence uint64) {
	for _, member := range n.members {
		member.writeSequences = append(member.writeSequences, sequence)
		member.execute(sequence)
	}
}

func (n *valueNetwork) checkValues(version uint64, maxLatency time.Duration, sent ...*sentRequest) {
	n.Helper()
	n.runFor(time.Second)
	for _, request := range sent {
		request.checkResult(n, string(buildValueResult(version)), maxLatency)
	}
}

// countFetches returns how many rows have asked for results since the last call.
func (n *valueNetwork) countFetches() (count int) {
	for _, member := range n.members {
		count += len(slices.DeleteFunc(member.rows, func(row *wire.RequestRow) bool { return !row.IncludesResults }))
		member.rows = nil
	}
	return count
}

func TestQ4CachedResultNeedsNoSource(t *testing.T) {
	n := newCachedNetwork(t)
	n.checkValues(0, quorumLatency, n.sendBurst(10, 0)...)
	for _, member := range n.members {
		require.Len(t, member.rows, 10, "every member must authorize and audit every request once")
	}
	require.Zero(t, n.countFetches())
	n.checkValues(0, quorumLatency, n.reader.sendGets(0, &wire.HostRequest{}, "key", "uncached"))
	require.Equal(t, 1, n.countFetches())
	n.checkLaterRoundCount(0)
}

func TestQ4RevokedReaderGetsOnlyItsDenial(t *testing.T) {
	n := newCachedNetwork(t)
	denied := n.revoked.sendGets(
		0,
		&wire.HostRequest{HeldKeys: exchange.AppendHeldKeys(nil, 0, exchange.HeldKeys{})},
		"key",
	)
	n.runFor(time.Second)
	denied.checkResult(t, string(deniedResult), quorumLatency)
	require.Empty(t, n.revoked.otherKinds, "a revoked reader was told the value's data key")
	require.Equal(t, 1, n.countFetches())
	n.checkValues(0, quorumLatency, n.reader.sendGet())
	require.Zero(t, n.countFetches(), "the denial has evicted the value")
}

func TestQ4ChangedValueCostsOneFetchAndNoTime(t *testing.T) {
	n := newCachedNetwork(t)
	n.writeValue(11)
	n.checkValues(11, quorumLatency, n.sendBurst(20, 0)...)
	n.checkValues(11, quorumLatency, n.reader.sendGet())
	require.Equal(t, 1, n.countFetches())
}

func TestQ4WatchesOfAnUncachedValueShareOneFetch(t *testing.T) {
	n := newValueNetwork(t)
	n.writeValue(11)
	n.checkValues(11, quorumLatency, n.sendBurst(20, 11)...)
	require.Equal(t, 1, n.countFetches())
	n.checkLaterRoundCount(0)
}

func TestQ4HeldFirstRoundDelaysNoOtherRequest(t *testing.T) {
	n := newValueNetwork(t)
	for _, member := range n.members {
		member.changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool { return row.Route != n.reader.route }
	}
	n.reader.sendGets(1000, &wire.HostRequest{}, "key")
	n.checkValues(0, quorumLatency, n.sendBurst(20, 10)...)
	require.Equal(t, 2, n.countFetches())
}

func TestQ4SilentFetchDelaysNoOtherRequest(t *testing.T) {
	n := newCachedNetwork(t)
	n.writeValue(11)
	n.members[0].changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool {
		return !row.IsLaterRound || row.Route != n.reader.route
	}
	fetcher := n.reader.sendGet()
	n.checkValues(11, quorumLatency, append(n.sendBurst(5, 0), fetcher)...)
	require.Equal(t, 6, n.countFetches())
}

func TestQ4RequestWaitsForOnlyOneFetch(t *testing.T) {
	n := newCachedNetwork(t)
	n.writeValue(11)
	for _, member := range n.members { // Each other host gets a denial of its own, which no waiter can use.
		member.changeResult = func(route uint32, lastChange uint64) ([]byte, uint64) {
			if route != n.reader.route {
				return deniedResult, uint64(route)
			}
			return buildValueResult(lastChange), lastChange
		}
	}
	n.sendBurst(20, 0)
	sent := n.reader.sendGet()
	n.runFor(5 * ms)
	require.True(t, slices.ContainsFunc(n.members[0].rows, func(row *wire.RequestRow) bool {
		return row.IncludesResults && row.Route == n.reader.route
	}), "the reader still waits for the fetches of denied hosts")
	n.checkValues(11, quorumLatency, sent)
}

func TestQ4FaultyNearestMemberCostsOneNearRound(t *testing.T) {
	for name, corrupt := range map[string]func(*fakeMember){
		"silent":       func(m *fakeMember) { m.changeAnswer = omitAnswer },
		"cached value": func(m *fakeMember) { m.writeSequences = nil },
		"false value":  func(m *fakeMember) { m.changeResult, m.falseValue = nil, "false " },
		"no later round": func(m *fakeMember) {
			m.changeAnswer = func(row *wire.RequestRow, _ *wire.AnswerRow) bool { return !row.IsLaterRound }
		},
		"result without its digest": func(m *fakeMember) {
			m.changeAnswer = func(_ *wire.RequestRow, answer *wire.AnswerRow) bool {
				answer.Results = bytes.ReplaceAll(answer.Results, make([]byte, 100), bytes.Repeat([]byte{1}, 100))
				return true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newCachedNetwork(t)
			n.writeValue(11)
			corrupt(n.members[0])
			n.checkValues(11, quorumLatency+lateMargin+4*ms, n.sendBurst(5, 0)...)
			n.countFetches()
			n.checkValues(11, quorumLatency, n.reader.sendGet())
			n.members[0].rows = nil
			require.Zero(t, n.countFetches(), "the cache lacks the quorum's value")
		})
	}
}

func TestQ4OnlyAFullQuorumFillsTheCache(t *testing.T) {
	n := newCachedNetwork(t)
	n.members[1].writeSequences = []uint64{5}
	header := &wire.HostRequest{Members: 1 << 1, QuorumSize: 1, EpochDigest: epochDigest[:]}
	sent := n.reader.sendGets(0, header, "key")
	n.runFor(time.Second)
	require.Equal(t, buildValueResult(5), sent.decisions[0].Result)
	n.countFetches()
	n.checkValues(0, quorumLatency, n.reader.sendGet())
	require.Zero(t, n.countFetches())
}

func TestQ4FarSourceIsAskedAtOnce(t *testing.T) {
	n := newCachedNetwork(t)
	n.writeValue(11)
	n.members[0].disconnect()
	n.members[1].disconnect()
	for _, member := range n.members {
		member.roundTrip = min(member.roundTrip, 39*ms)
	}
	n.gateway.links[6].health.roundTrip, n.gateway.links[6].health.latency = 39*ms, 39*ms
	n.runFor(time.Second)
	n.checkValues(11, quorumLatency, n.reader.sendGet())
}

func TestQ4ReadersWithDifferentGrantsShareAValue(t *testing.T) {
	n := newValueNetwork(t)
	for _, member := range n.members {
		member.changeResult = func(route uint32, _ uint64) ([]byte, uint64) { return buildValueResult(0), uint64(route % 2) }
	}
	for range 6 {
		n.checkValues(0, quorumLatency, n.addHost().sendGet())
	}
	require.Equal(t, 2, n.countFetches())
}

func TestD1CachedResultReportsAMissingKeyBeforeTheQuorum(t *testing.T) {
	n := newCachedNetwork(t)
	held := exchange.AppendHeldKeys(nil, 0, exchange.HeldKeys{Latest: 1})
	n.reader.sendGets(0, &wire.HostRequest{HeldKeys: held}, "key")
	n.runFor(3 * ms)
	require.Equal(t, []exchange.Kind{exchange.KindMissingKey}, n.reader.otherKinds)
	require.Zero(t, n.countFetches())
}

func TestQ4CacheIsBounded(t *testing.T) {
	var cache resultCache
	header, result, hotQuery := resultHeader{epoch: &epochRecord{}}, buildValueResult(0), wire.Digest{2: 1}
	for index := range 3 * cacheGenerationBytes / len(result) {
		header.lastChange = uint64(index)
		cache.recordDecision(hotQuery, header, result)
		cache.recordDecision(wire.Digest{byte(index), byte(index >> 8)}, header, result)
		require.NotNil(t, cache.findResult(hotQuery))
	}
	require.LessOrEqual(t, cache.entries.CountEntries()*len(result), 2*cacheGenerationBytes)
	require.Len(t, cache.findResult(hotQuery).lastChanges, maxLastChangeCount)
	cache.recordDecision(hotQuery, header, wire.Encode(&wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}))
	require.Nil(t, cache.findResult(hotQuery))
}
