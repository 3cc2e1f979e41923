package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

// runFlood lets the host send batches of 256 packets for 10 s, at most one per millisecond, and returns the number of
// packets. sendReply answers each packet.
func (f *fixture) runFlood(packetBytes int, sendReply func(stream *channel.Stream, sink Sink)) (packetCount int) {
	batch := make([]channel.Packet, 256)
	for index := range batch {
		batch[index].Body = make([]byte, packetBytes)
	}
	var replies testSink
	sendReply(channel.Exporter("exporter").NewStream(channel.ReplicaEnd), &replies)
	now := f.effects.Now
	for endTime := now.Add(10 * time.Second); now.Before(endTime); packetCount += len(batch) {
		now = now.Add(max(time.Millisecond, f.host.ChargeBatch(batch, now)))
		for index := 0; index < len(batch) && len(replies.queued) > 0; index++ {
			f.host.recordAnswer(0, replies.queued[0].Body)
		}
	}
	return packetCount
}

func TestG2OnlyUnansweredShortPacketsAreReadSlowly(t *testing.T) {
	const unlimitedCount, limitedCount = 256 * 10_000, int(10 * time.Second / excessPacketInterval)
	sendNothing := func(*channel.Stream, Sink) {}
	sendEmptyRecord := func(stream *channel.Stream, sink Sink) { stream.SendEmptyRecord(sink, 1, 0) }
	for name, test := range map[string]struct {
		packetBytes, expectedCount int
		sendReply                  func(stream *channel.Stream, sink Sink)
	}{
		"unanswered": {32, limitedCount, sendNothing},
		"fragments":  {channel.MaxFragmentBytes, limitedCount/8 + 2*maxUnansweredPacketCount, sendEmptyRecord},
		"probes":     {32, limitedCount, func(stream *channel.Stream, sink Sink) { stream.SendProbe(sink, 1, 1) }},
		"polls":      {32, limitedCount, sendEmptyRecord},
		"requests": {32, unlimitedCount, func(stream *channel.Stream, sink Sink) {
			stream.QueueMessage([]byte{1}, 0)
			stream.SendFragments(sink, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.InEpsilon(t, test.expectedCount, f.runFlood(test.packetBytes, test.sendReply), 0.03)
			other := f.AddHost(&testSink{}, func() {}, &f.effects)
			require.Zero(t, other.ChargeBatch(make([]channel.Packet, maxUnansweredPacketCount), f.effects.Now))
		})
	}
}

func TestUnansweredLongPacketsAreReadSlowly(t *testing.T) {
	packetCount := newFixture(t).runFlood(maxCountedPacketBytes+1, func(*channel.Stream, Sink) {})
	require.Less(t, packetCount, 2*int(10*time.Second/excessPacketInterval))
}

func TestAcknowledgedUploadIsNotSlowed(t *testing.T) {
	f, exporter := newFixture(t), channel.Exporter("exporter")
	sender, receiver := exporter.NewStream(channel.HostEnd), exporter.NewStream(channel.ReplicaEnd)
	sender.RecordSession()
	receiver.RecordSession()
	message := make([]byte, 1<<20)
	for range 100 {
		var fragments, replies testSink
		sender.QueueMessage(message, 0)
		sender.SendFragments(&fragments, 1)
		require.Zero(t, f.host.ChargeBatch(fragments.queued, f.effects.Now))
		for _, fragment := range fragments.queued {
			_, err := receiver.HandleRecord(fragment.Body)
			require.NoError(t, err)
		}
		_, err := receiver.TakeMessage(len(message))
		require.NoError(t, err)
		receiver.SendEmptyRecord(&replies, 1, 0)
		f.host.recordAnswer(0, replies.queued[0].Body)
		_, err = sender.HandleRecord(replies.queued[0].Body)
		require.NoError(t, err)
		require.Zero(t, f.excessPackets.GetDebt(f.effects.Now))
	}
}
