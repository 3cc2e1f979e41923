package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/wire"
)

// peerTraffic is what the replicas have sent each other.
type peerTraffic struct {
	primaryBytes, totalBytes int
	messageCounts            map[string]int
}

func countPeerTraffic(s *Simulation) *peerTraffic {
	traffic, primary := &peerTraffic{messageCounts: map[string]int{}}, s.GetPrimary()
	observeMessages(s, func(packet Packet) {
		traffic.totalBytes += packet.Message.SizeVT()
		traffic.messageCounts[GetMessageKind(packet.Message)]++
		if packet.From == primary {
			traffic.primaryBytes += packet.Message.SizeVT()
		}
	})
	return traffic
}

func TestO10PrimarySendsFewBytesPerWrite(t *testing.T) {
	t.Parallel()
	const writeCount = 3000
	runAtEachHostSite(t, func(t *testing.T, hostSite int) {
		s, writer := startClusterOnSites(t, hostSite)
		writer.interval = time.Second / writeCount
		traffic, firstSequence := countPeerTraffic(s), s.GetCommittedSequence()
		latencies := writer.measureLatencies(t, time.Second)
		t.Logf("host_site=%d primary_bytes=%d total_bytes=%d block_count=%d median=%s longest=%s %v", hostSite, traffic.primaryBytes/writeCount,
			traffic.totalBytes/writeCount, s.GetCommittedSequence()-firstSequence, latencies[writeCount/2], slices.Max(latencies), traffic.messageCounts)
		require.Less(t, traffic.primaryBytes, 600*writeCount)
		require.Less(t, s.GetCommittedSequence()-firstSequence, uint64(120))
		require.Zero(t, traffic.messageCounts["forward"])
	})
}

// Each backup admits one write in 100 late, as a busy one does. All bodies would be 48 MB per second.
func TestO10BusyBackupsCostThePrimaryFewBytes(t *testing.T) {
	t.Parallel()
	const duration = 2 * time.Second
	s, writer := startClusterOnSites(t, 0)
	s.options.ValuePaddingBytes, writer.interval = 16<<10, 2*time.Millisecond
	writer.getAdmissionDelay = func(member int) time.Duration {
		if member != s.GetPrimary() && s.workloadRandom.IntN(100) == 0 {
			return 200 * time.Millisecond
		}
		return 0
	}
	writer.measureLatencies(t, time.Second) // This takes the burst of the primary's budget.
	traffic := countPeerTraffic(s)
	latencies := writer.measureLatencies(t, duration)
	bytesPerSecond := traffic.primaryBytes / int(duration.Seconds())
	t.Logf("primary_bytes_per_second=%d median=%s longest=%s %v", bytesPerSecond, latencies[len(latencies)/2],
		slices.Max(latencies), traffic.messageCounts)
	require.Less(t, bytesPerSecond, 24<<20)
	require.Greater(t, traffic.messageCounts["missing_bodies"], 10*traffic.messageCounts["block_response"])
	require.Less(t, slices.Max(latencies), 200*time.Millisecond)
	require.Empty(t, s.GetNotices(node.NoticeMessageRejected))
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
}

// The primary answers member 1 with the body of another request, so that member fetches the block from a backup.
func TestO10WrongMissingBodyIsNotUsed(t *testing.T) {
	t.Parallel()
	s, writer := startClusterOnSites(t, 0)
	otherRequest, alteredCount, writeCount := writer.startPut().Request, 0, 0
	s.AddFilter(func(packet Packet) bool {
		if packet.Message.GetMissingBodies() == nil {
			return true
		}
		packet.Message = packet.Message.CloneVT()
		packet.Message.GetMissingBodies().Requests = [][]byte{otherRequest.Encoded}
		alteredCount++
		s.Inject(packet)
		return false
	})
	writer.interval, writer.isWithheld = time.Millisecond, func(member int) bool {
		if member == 1 {
			writeCount++
		}
		return member == 1 && writeCount == 50
	}
	writer.measureLatencies(t, 100*time.Millisecond)
	sequence := s.GetCommittedSequence()
	require.NoError(t, s.RunUntil(time.Second, func() bool { return s.GetStatus(1).ExecutedSequence >= sequence }))
	require.Equal(t, 1, alteredCount)
}

// With two members down, every block needs the member from which the bodies are withheld.
func TestO10GatewayThatWithholdsBodiesDelaysFewWrites(t *testing.T) {
	t.Parallel()
	const victim = 6
	s, writer := startClusterOnSites(t, 0)
	s.Kill(2)
	s.Kill(3)
	normalLatency := slices.Max(writer.measureLatencies(t, time.Second))
	writer.isWithheld = func(member int) bool { return member == victim }
	require.Less(t, slices.Max(writer.measureLatencies(t, 5*time.Second)), normalLatency+150*time.Millisecond)
	latencies := writer.measureLatencies(t, 10*time.Second)
	require.Less(t, latencies[len(latencies)*97/100], normalLatency+5*time.Millisecond)
	require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))

	writer.isWithheld = nil
	require.NoError(t, s.RunFor(10*time.Second))
	maxProposalBytes := 1500
	observeMessages(s, func(packet Packet) {
		proposal, block := packet.Message.GetProposal(), &wire.Block{}
		require.Less(t, proposal.SizeVT(), maxProposalBytes)
		require.NoError(t, block.UnmarshalVT(proposal.GetBlock()))
		hasBody := slices.ContainsFunc(block.Requests, func(request []byte) bool { return len(request) > len(wire.Digest{}) })
		require.False(t, hasBody && len(block.Requests) > 1, "only a small block is sent whole")
	})
	writer.interval = 2 * time.Millisecond
	writer.measureLatencies(t, 200*time.Millisecond)
	// A block holds the writes of half a round trip, so twice the rate doubles its digests.
	writer.interval, maxProposalBytes = time.Millisecond, 2*maxProposalBytes
	writer.measureLatencies(t, 200*time.Millisecond)
}

// No backup has the bodies that the primary names, and it answers no request for them.
func TestO10MissingBodiesStopNoDeadline(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions(0)
	options.ValuePaddingBytes = 4 << 10
	// A new host's first request may reach only q members, and the primary would then send all bodies to the others.
	s := startLinkedCluster(t, options)
	s.Get(0)
	require.NoError(t, s.RunFor(20*time.Millisecond))
	requireSavedPut(t, s, 0)
	writer := startDirectWriter(t, s)
	droppedCount, _ := dropMessages(s, func(packet Packet) bool { return packet.From == 0 && isMessageKind(packet, "block_response") })
	writer.isWithheld = func(member int) bool { return member != 0 }
	writer.startPut()
	require.NoError(t, s.RunFor(3*time.Millisecond))
	writer.isWithheld = nil
	require.Less(t, slices.Max(writer.measureLatencies(t, 200*time.Millisecond)), 150*time.Millisecond)
	require.Positive(t, *droppedCount)
	require.Equal(t, 1, s.GetPrimary())
}

// A gateway can swap the fields of a request without changing its digest.
func TestO10ReorderedFieldsMakeNoCorrectPrimaryLookFaulty(t *testing.T) {
	t.Parallel()
	for _, isAlteredAtPrimary := range []bool{false, true} {
		options := buildLocalOptions()
		options.ValuePaddingBytes = 4 << 10
		s := startClusterWithOptions(t, options)
		writer := startDirectWriter(t, s)
		writer.alterEncoding = func(member int, encoded []byte) []byte {
			var request wire.Request
			require.NoError(t, request.UnmarshalVT(encoded))
			if isAlteredAtPrimary != (member == 0) {
				return encoded
			}
			return append(wire.Encode(&wire.Request{Signature: request.Signature}), wire.Encode(&wire.Request{Body: request.Body})...)
		}
		require.Less(t, slices.Max(writer.measureLatencies(t, 200*time.Millisecond)), 40*time.Millisecond)
		require.Empty(t, s.GetNotices(node.NoticeMessageRejected))
		require.Empty(t, s.GetNotices(node.NoticePrimarySuspected))
	}
}

// The primary signs one block, and repeats one of its requests for member 1.
func TestO10CompactBlockWithOtherDigestIsFetchedWhole(t *testing.T) {
	t.Parallel()
	options := buildLocalOptions(0)
	options.ValuePaddingBytes = 4 << 10
	s := startClusterWithOptions(t, options)
	writer := startDirectWriter(t, s)
	s.Kill(5)
	s.Kill(6)
	s.AddFilter(func(packet Packet) bool {
		if packet.To != 1 || !packet.Message.GetProposal().GetIsCompact() {
			return true
		}
		var block wire.Block
		packet.Message = packet.Message.CloneVT()
		require.NoError(t, block.UnmarshalVT(packet.Message.GetProposal().Block))
		block.Requests = append(block.Requests, block.Requests[0])
		packet.Message.GetProposal().Block = wire.Encode(&block)
		s.Inject(packet)
		return false
	})
	require.Less(t, slices.Max(writer.measureLatencies(t, 50*time.Millisecond)), 40*time.Millisecond)
	require.True(t, hasNotice(s, 1, node.NoticeMessageRejected, "O10"))
}
