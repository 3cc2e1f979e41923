package assembler

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

type discardingSink struct{ callbackSink }

func (*discardingSink) Send([]byte) {}

// newReadReplay returns a function that passes one read of 620 bytes through a gateway, with its seven answers.
func newReadReplay(t testing.TB) func() {
	n := newNetwork(t)
	g, now := n.gateway, n.getTime()
	host := g.AddHost(now, &discardingSink{})
	content := wire.Encode(&wire.RequestContent{Number: 2, Reads: append([]byte{70}, make([]byte, 70)...)})
	request := exchange.AppendItem(nil, exchange.KindRequest, &wire.HostRequest{
		Content: content, Members: uint64(allMembers), QuorumSize: quorumSize, EpochDigest: epochDigest[:],
		Credentials: make([]byte, memberCount*exchange.CredentialSize),
	})
	result := make([]byte, 620)
	claim := exchange.Claim{
		RequestDigest: exchange.ComputeRequestDigest(content), EpochDigest: epochDigest,
		ResultDigest: exchange.ComputeResultDigest(result),
	}
	var answers [memberCount]wire.AnswerRow
	for member := range answers {
		g.SetLink(now, member, &discardingSink{})
		_ = g.links[member].addEpoch(epochRecordBytes)
		answers[member].Sequence, answers[member].Statements = 1, n.keys[member].AppendStatement(nil, &claim)
	}
	answers[0].Results, answers[0].EpochDigest = exchange.AppendResult(nil, 0, result), epochDigest[:]
	var message []byte
	return func() {
		replyCount := g.statistics.ReplyCount
		_ = host.HandleMessage(now, request)
		for member := range answers {
			answers[member].Id = g.requests.slots[0].id
			message = exchange.AppendItem(message[:0], exchange.KindAnswerRow, &answers[member])
			_ = g.HandleLinkMessage(now, member, message)
		}
		if g.FinishTurn(now); g.statistics.ReplyCount != replyCount+1 || g.requests.countUsedSlots() != 0 {
			t.Fatalf("statistics=%+v, expected one more reply", g.GetStatistics())
		}
	}
}

// BenchmarkRead includes the encoding of the members' answers.
func BenchmarkRead(b *testing.B) {
	replayRead := newReadReplay(b)
	b.ReportAllocs()
	for b.Loop() {
		replayRead()
	}
}

// BenchmarkFleetRead is BenchmarkRead with so many open requests and hosts that an answer finds none in the cache.
func BenchmarkFleetRead(b *testing.B) {
	const requestCount, rowsPerMessage = 16 << 10, 24
	n := newNetwork(b)
	g, now := n.gateway, n.getTime()
	content := wire.Encode(&wire.RequestContent{Number: 2, Reads: append([]byte{70}, make([]byte, 70)...)})
	request := exchange.AppendItem(nil, exchange.KindRequest, &wire.HostRequest{
		Content: content, Members: uint64(allMembers), QuorumSize: quorumSize, EpochDigest: epochDigest[:],
		Credentials: make([]byte, memberCount*exchange.CredentialSize),
	})
	result := make([]byte, 620)
	statement := n.keys[0].AppendStatement(nil, &exchange.Claim{
		RequestDigest: exchange.ComputeRequestDigest(content), EpochDigest: epochDigest,
		ResultDigest: exchange.ComputeResultDigest(result),
	})
	for member := range memberCount {
		g.SetLink(now, member, &discardingSink{})
		_ = g.links[member].addEpoch(epochRecordBytes)
		g.links[member].windows[smallReads].size = 2 * requestCount
	}
	hosts := make([]*Host, requestCount)
	for index := range hosts {
		hosts[index] = g.AddHost(now, &discardingSink{})
	}
	order, results := rand.New(rand.NewPCG(1, 1)).Perm(requestCount), exchange.AppendResult(nil, 0, result)
	var message []byte
	var answer wire.AnswerRow
	var ids [requestCount]uint32
	for b.Loop() {
		for _, index := range order {
			_ = hosts[index].HandleMessage(now, request)
		}
		g.FinishTurn(now)
		for slot, r := range g.requests.slots {
			ids[slot] = r.id
		}
		for member := range memberCount {
			for slots := range slices.Chunk(order, rowsPerMessage) {
				message = message[:0]
				for _, slot := range slots {
					answer = wire.AnswerRow{Id: ids[slot], Sequence: 1, Statements: statement}
					if member == 0 {
						answer.Results, answer.EpochDigest = results, epochDigest[:]
					}
					message = exchange.AppendItem(message, exchange.KindAnswerRow, &answer)
				}
				_ = g.HandleLinkMessage(now, member, message)
				g.FinishTurn(now)
			}
		}
		if statistics := g.GetStatistics(); statistics.OpenRequestCount+int(statistics.FailedCount) != 0 {
			b.Fatalf("statistics=%+v, expected a decision for each request", statistics)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestCount), "ns/read")
}
