package terminator

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

type testSink struct{ packets []channel.Packet }

func (s *testSink) QueuePacket(packet channel.Packet) {
	packet.Body = bytes.Clone(packet.Body)
	s.packets = append(s.packets, packet)
}
func (*testSink) Flush() {}
func (*testSink) Close() {}

func (s *testSink) takePackets() (packets []channel.Packet) {
	packets, s.packets = s.packets, nil
	return packets
}

// fixture is the Driver, the Pipe and the Connection of one host.
type fixture struct {
	t          *testing.T
	terminator *Terminator
	link       *Link
	replies    testSink
	effects    frontend.Effects
	host       *channel.Stream
	route      *Route
	channel    *Channel

	messages            []string
	isBlocked, isClosed bool
}

func (f *fixture) StartHandshake(route *Route) channel.Pipe { f.route = route; return f }
func (*fixture) Deliver([]byte)                             {}
func (*fixture) Abort()                                     {}
func (f *fixture) AcceptChannel(accepted *Channel, _ channel.Exporter) Connection {
	f.channel = accepted
	return f
}

func (f *fixture) HandleMessage(encoded []byte, _ *frontend.Effects) {
	f.messages = append(f.messages, string(encoded))
}
func (*fixture) HandleProgress(*frontend.Effects)     {}
func (f *fixture) IsBlocked() bool                    { return f.isBlocked }
func (*fixture) GetReadDelay(time.Time) time.Duration { return 0 }
func (f *fixture) Close()                             { f.isClosed = true }

// openChannel sends the first message before the handshake has ended. The channel's route has address 1.
func openChannel(t *testing.T) *fixture {
	exporter := channel.Exporter("exporter")
	f := &fixture{t: t, effects: frontend.Effects{Now: time.Unix(1, 0)}, host: exporter.NewStream(channel.HostEnd)}
	f.terminator = New(f, &Counters{})
	f.link = f.terminator.AddLink(&f.replies, 0)
	f.deliverPackets(channel.Packet{Kind: channel.HandshakePacket, Address: 1})
	f.sendMessage(1, "first")
	f.route.EndHandshake(exporter, &f.effects)
	require.Equal(t, []string{"first"}, f.messages)
	return f
}

func (f *fixture) deliverPackets(packets ...channel.Packet) {
	for _, packet := range packets {
		f.link.HandlePacket(packet, &f.effects)
	}
}

func (f *fixture) sendMessage(address uint64, message string) {
	var sink testSink
	f.host.QueueMessage([]byte(message), 0)
	f.host.SendFragments(&sink, address)
	f.deliverPackets(sink.packets...)
}

func (f *fixture) buildAttachment(address uint64) channel.Packet {
	var sink testSink
	f.host.SendEmptyRecord(&sink, address, channel.FlagAttach)
	return sink.packets[0]
}

func (f *fixture) queueReply(byteCount int) {
	require.NoError(f.t, f.channel.Queue(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: make([]byte, byteCount)}}))
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / TickInterval {
		f.effects.Now = f.effects.Now.Add(TickInterval)
		f.terminator.HandleTick(&f.effects)
	}
}

func TestG3OnlyLatestAttachmentMovesChannel(t *testing.T) {
	f := openChannel(t)
	withheld, latest := f.buildAttachment(2), f.buildAttachment(3)
	replayed := latest
	replayed.Address = 4
	f.deliverPackets(latest, withheld, replayed)
	f.replies.takePackets()
	f.queueReply(1)
	require.Equal(t, uint64(3), f.replies.takePackets()[0].Address)
	require.Len(t, f.link.routes, 1)
}

func TestAttachmentsRepeatBoundedBytes(t *testing.T) {
	f := openChannel(t)
	f.channel.RecordSession()
	f.queueReply(1 << 20)
	for address := range uint64(100) {
		f.deliverPackets(f.buildAttachment(2 + address))
	}
	require.Less(t, len(f.replies.takePackets())*channel.MaxFragmentBytes, 10<<20)
}

func TestRequestWithoutReplyIsEchoed(t *testing.T) {
	f := openChannel(t)
	f.advanceTime(TickInterval)
	require.Empty(t, f.replies.packets)
	f.advanceTime(time.Second)
	require.Len(t, f.replies.packets, 1)
	_, err := f.host.HandleRecord(f.replies.packets[0].Body)
	require.NoError(t, err)
	require.Equal(t, f.host.GetLastSentNumber(), f.host.GetEcho())
}

func TestBlockedConnectionGetsNeitherMessageNorClose(t *testing.T) {
	f := openChannel(t)
	f.isBlocked = true
	f.sendMessage(1, "second")
	require.Len(t, f.messages, 1)
	f.isBlocked = false
	f.channel.DeliverMessages(&f.effects)
	require.Len(t, f.messages, 2)

	f.isBlocked = true
	f.channel.Close()
	f.advanceTime(time.Second)
	require.False(t, f.isClosed)
	f.isBlocked = false
	f.advanceTime(TickInterval)
	require.True(t, f.isClosed)
}

func TestChannelsExpire(t *testing.T) {
	for name, test := range map[string]struct {
		hasSession, hasRoute bool
		timeout              time.Duration
	}{"without session": {false, true, SessionTimeout}, "without route": {true, false, detachedTimeout}, "idle": {true, true, idleTimeout}} {
		f := openChannel(t)
		if test.hasSession {
			f.channel.RecordSession()
		}
		if !test.hasRoute {
			f.link.Close(&f.effects)
		}
		f.advanceTime(test.timeout)
		require.False(t, f.isClosed, name)
		f.advanceTime(test.timeout / 10)
		require.True(t, f.isClosed, name)
		require.Zero(t, f.terminator.GetChannelCount()+len(f.link.routes)+int(f.link.strangerCount.Load()), name)
	}
}

func TestLinkHasBoundedHandshakes(t *testing.T) {
	f := openChannel(t)
	for address := range uint64(maxStrangersPerLink) {
		f.deliverPackets(channel.Packet{Kind: channel.HandshakePacket, Address: 2 + address})
	}
	require.Equal(t, []channel.Packet{{Kind: channel.ClosePacket, Address: 1 + maxStrangersPerLink}}, f.replies.packets)
}
