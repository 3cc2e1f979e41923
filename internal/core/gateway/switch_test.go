package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
)

type testSink struct{ queued, flushed []channel.Packet }

func (s *testSink) QueuePacket(packet channel.Packet) {
	packet.Body = bytes.Clone(packet.Body)
	s.queued = append(s.queued, packet)
}

func (s *testSink) Flush() { s.flushed, s.queued = append(s.flushed, s.queued...), nil }
func (*testSink) Close()   {}

const ownMember = 6

type sevenMembers struct{}

func (sevenMembers) GetVoters() []int   { return []int{0, 1, 2, 3, 4, 5, 6} }
func (sevenMembers) GetFaultCount() int { return 2 }

func (sevenMembers) GetVoterFaultCount() int { return 2 }

type fixture struct {
	*Switch
	effects         Effects
	links           [7]testSink
	hostSink        testSink
	host            *Host
	isAuthenticated bool
}

// newFixture has one host with a route to each member.
func newFixture(t *testing.T) *fixture {
	getMembers := func() Members { return sevenMembers{} }
	f := &fixture{Switch: NewSwitch(ownMember, getMembers), effects: Effects{Now: time.Unix(1, 0)}}
	f.host = f.AddHost(&f.hostSink, func() { f.isAuthenticated = true }, &f.effects)
	for member := range f.links {
		f.SetLink(member, &f.links[member], &f.effects)
		require.NoError(t, f.sendRequest(1, member, 0))
	}
	f.hostSink.flushed = nil
	return f
}

func (f *fixture) sendRequest(serial uint64, member, byteCount int) error {
	defer f.effects.Flush()
	return f.host.HandlePacket(channel.Packet{Kind: channel.RecordPacket, Address: channel.BuildHostAddress(serial, member), Body: make([]byte, byteCount)}, &f.effects)
}

func (f *fixture) sendReply(member int, group byte, flags channel.Flags) {
	defer f.effects.Flush()
	f.HandleLinkPacket(member, channel.Packet{Kind: channel.RecordPacket, Address: f.links[member].flushed[0].Address, Group: group, Body: []byte{byte(flags)}}, &f.effects)
}

func TestRepliesWaitForQuorumOfDistinctMembers(t *testing.T) {
	f := newFixture(t)
	for _, member := range []int{0, 1, 2, 3, 3} {
		f.sendReply(member, 0x81, 0)
	}
	require.Empty(t, f.hostSink.flushed)
	for member := 4; member < 7; member++ {
		f.sendReply(member, 0x81, 0)
		require.Len(t, f.hostSink.flushed, member+2)
		require.Equal(t, channel.BuildHostAddress(1, member), f.hostSink.flushed[member+1].Address)
	}
}

func TestRepliesWithoutQuorumAreReleased(t *testing.T) {
	f := newFixture(t)
	f.sendReply(0, 0x81, 0)
	for expectedCount := range 2 {
		f.effects.Now = f.effects.Now.Add(maxHoldTime / 2)
		f.HandleTick(&f.effects)
		f.effects.Flush()
		require.Len(t, f.hostSink.flushed, expectedCount)
	}
}

func TestRepliesDoNotWaitForRoutesThatCarryOnlyProbes(t *testing.T) {
	f := newFixture(t)
	for member := 3; member < 7; member++ {
		probe := channel.Packet{Kind: channel.RecordPacket, Address: channel.BuildHostAddress(2, member), Body: []byte{byte(channel.FlagProbe)}}
		require.NoError(t, f.host.HandlePacket(probe, &f.effects))
	}
	f.sendReply(0, 0x81, 0)
	require.Len(t, f.hostSink.flushed, 1)
}

func TestG2StrangerIsLimitedUntilCorrectMemberStatesItsSession(t *testing.T) {
	for statementCount, expectedErr := range map[int]error{2: ErrStrangerLimit, 3: nil} {
		f := newFixture(t)
		for member := range statementCount {
			f.sendReply(member, 0, channel.FlagHasSession)
			f.sendReply(member, 0, channel.FlagHasSession)
		}
		require.ErrorIs(t, f.sendRequest(1, 0, 7*maxStrangerBytes), expectedErr)
		require.Equal(t, expectedErr == nil, f.isAuthenticated)
	}
}

func TestRoutesEndWithSuccessorHostAndLink(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.sendRequest(2, 0, 0))
	require.Equal(t, channel.Packet{Kind: channel.ClosePacket, Address: f.links[0].flushed[0].Address}, f.links[0].flushed[1])
	require.NoError(t, f.sendRequest(1, 0, 0))
	require.Len(t, f.links[0].flushed, 3, "a late packet has replaced the current route")
	f.sendReply(0, 0, 0)
	require.Empty(t, f.hostSink.flushed)
	require.Equal(t, 7, f.GetStatistics().RouteCount)

	f.SetLink(6, nil, &f.effects)
	f.host.Close(&f.effects)
	f.effects.Flush()
	require.Equal(t, []channel.Packet{{Kind: channel.ReachablePacket, Body: []byte{7: 0x3f}}}, f.hostSink.flushed)
	require.Equal(t, channel.ClosePacket, f.links[5].flushed[1].Kind)
	require.Zero(t, f.GetStatistics().RouteCount)
}

// An embedded gateway that reaches no other member must still serve the channels to its own replica.
func TestG2OwnMemberAloneAuthenticatesHost(t *testing.T) {
	f := newFixture(t)
	f.sendReply(ownMember, 0, channel.FlagHasSession)
	require.True(t, f.isAuthenticated)
}

func TestHostIsAnsweredOnceAllButFChannelsHaveARecord(t *testing.T) {
	f, callCount := newFixture(t), 0
	f.host.OnAnswered = func() { callCount++ }
	for member, expectedCount := range []int{0, 0, 0, 0, 1, 1, 1} {
		f.sendReply(member, 0, 0) // A refused session must not hold up the next host.
		f.sendReply(member, 0, 0)
		require.Equal(t, expectedCount, callCount)
	}
}

func TestPollsAndTheirEchoesWaitForTheNextTick(t *testing.T) {
	f := newFixture(t)
	runTick := func() {
		f.HandleTick(&f.effects)
		f.effects.Flush()
	}
	poll := channel.Packet{Kind: channel.RecordPacket, Address: channel.BuildHostAddress(1, 0), Group: channel.DeferrableGroup}
	require.NoError(t, f.host.HandlePacket(poll, &f.effects))
	f.effects.Flush()
	require.Len(t, f.links[0].flushed, 1)
	runTick()
	require.Len(t, f.links[0].flushed, 2)
	f.sendReply(0, 0, 0)
	require.Empty(t, f.hostSink.flushed)
	runTick()
	f.sendReply(0, 0, 0)
	require.Len(t, f.hostSink.flushed, 2, "the next record, such as a hint, does not wait")
}

func TestPingIsAnsweredAndChargedToStranger(t *testing.T) {
	f, ping := newFixture(t), channel.Packet{Kind: channel.ClosePacket, Address: channel.PingAddress}
	require.NoError(t, f.host.HandlePacket(ping, &f.effects))
	f.effects.Flush()
	require.Len(t, f.hostSink.flushed, 1)
	require.Equal(t, channel.ReachablePacket, f.hostSink.flushed[0].Kind)
	require.Equal(t, len(f.links), f.GetStatistics().RouteCount)
	var err error
	for range len(f.links) * maxStrangerBytes / packetOverheadBytes {
		err = f.host.HandlePacket(ping, &f.effects)
	}
	require.ErrorIs(t, err, ErrStrangerLimit)
}
