package replica

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/audit"
	"github.com/rivenmoor/heptad/internal/node"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/transport"
	"github.com/rivenmoor/heptad/internal/wire"
)

// testRelay is another member's relay connection to the fixture's replica.
type testRelay struct {
	*fixture
	conn *transport.Conn
}

func (f *fixture) connectRelay(member int) *testRelay {
	conn := f.dialReplica(transport.PeerProtocol, f.genesis.Epoch.Members[0].PeerAddress, transport.Options{MaxFrameBytes: maxRelayFrameBytes, KeepaliveInterval: peerKeepaliveInterval})
	require.NoError(f.t, conn.Send(&wire.PeerMessage{Body: &wire.PeerMessage_RelayBinding{RelayBinding: f.buildBinding(conn, member).GetBinding()}}))
	return &testRelay{fixture: f, conn: conn}
}

func buildRelayBatch(read *wire.RelayedRead) transport.Encoded {
	return read.Append(binary.BigEndian.AppendUint64(nil, 1))
}

// relayRead waits for the answer, also if the read is held.
func (r *testRelay) relayRead(read *wire.RelayedRead) *wire.RelayedAnswer {
	require.NoError(r.t, r.conn.Send(buildRelayBatch(read)))
	for {
		frame, err := r.conn.ReadFrame()
		require.NoError(r.t, err)
		if reply := frame[wire.RelayBatchHeaderSize:]; len(reply) > 0 {
			require.Len(r.t, reply, wire.RelayReplySize)
			require.Equal(r.t, read.Handle, binary.BigEndian.Uint64(reply))
			answer := &wire.RelayedAnswer{}
			answer.Decode(reply[8:])
			return answer
		}
	}
}

func (c *testClient) buildRelayedRead(ticketNumber uint64, session uint32) *wire.RelayedRead {
	key, query := c.conn.DeriveRelayKey(), wire.Encode(&wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Key: "org2/default/key"}}})
	ticket := wire.RelayTicket{ConnectionID: key.ConnectionID, MAC: key.ComputeTicketMAC(ticketNumber, session, query)}
	return &wire.RelayedRead{Handle: ticketNumber + 100, Ticket: ticket, TicketNumber: ticketNumber, Session: session, Query: query}
}

// testMember is a member that the fixture's replica asks as a relay.
type testMember struct {
	*fixture
	conn *transport.Conn
}

// acceptRelayLinks returns the members by index. A long hedgeDelay keeps a slow test from causing a hedge.
func (f *fixture) acceptRelayLinks(hedgeDelay time.Duration) []*testMember {
	members := make([]*testMember, len(f.cluster.Companies))
	for member := 1; member < len(members); member++ {
		members[member] = &testMember{f, f.acceptBoundConnection(member, transport.Options{KeepaliveInterval: peerKeepaliveInterval}, (*wire.PeerMessage).GetRelayBinding)}
		require.Eventually(f.t, func() bool { return f.relay.links.getConnection(member) != nil }, testTimeout, pollInterval)
	}
	f.setHedgeDelay(hedgeDelay)
	return members
}

func (f *fixture) setHedgeDelay(delay time.Duration) {
	f.relay.mutex.Lock()
	defer f.relay.mutex.Unlock()
	f.relay.minHedgeDelay = delay
}

func (m *testMember) receiveRead() *wire.RelayedRead {
	frame, err := m.conn.ReadFrame()
	require.NoError(m.t, err)
	read := &wire.RelayedRead{}
	rest, err := read.Decode(frame[wire.RelayBatchHeaderSize:])
	require.NoError(m.t, err)
	require.Empty(m.t, rest)
	return read
}

// sendAnswer sends an answer that matches the scripted node's if lastChange is 0.
func (m *testMember) sendAnswer(handle, lastChange, executedSequence uint64) {
	statement := wire.RelayStatement{EpochDigest: m.genesis.Epoch.Digest, LastChange: lastChange, ExecutedSequence: executedSequence}
	m.sendReply(handle, &wire.RelayedAnswer{Member: 6, HasStatement: true, RelayStatement: statement})
}

func (m *testMember) sendReply(handle uint64, answer *wire.RelayedAnswer) {
	require.NoError(m.t, m.conn.Send(transport.Encoded(appendRelayReply(make([]byte, wire.RelayBatchHeaderSize), handle, answer))))
}

func answerReads(members ...*testMember) {
	for _, member := range members {
		member.sendAnswer(member.receiveRead().Handle, 0, 0)
	}
}

func (c *testClient) sendTickets(requestID uint64, members ...uint8) {
	message := buildRead(requestID, 1, nil)
	for _, member := range members {
		message.GetRead().Tickets = (&wire.RelayTicket{Member: member}).Append(message.GetRead().Tickets)
	}
	c.sendMessage(message)
}

// requireRelayedAnswers returns the relay's own answer, and the executed sequence number of each statement.
func (c *testClient) requireRelayedAnswers(requestID uint64) (*wire.ReadAnswer, map[int]uint64) {
	message, sequences := c.receiveMessage(), map[int]uint64{}
	require.Equal(c.t, requestID, message.RequestId)
	require.NotNil(c.t, message.GetReadAnswer(), message.GetRefusal())
	for encoded := range slices.Chunk(message.RelayedAnswers, wire.RelayedAnswerSize) {
		var answer wire.RelayedAnswer
		if answer.Decode(encoded); answer.HasStatement {
			sequences[int(answer.Member)] = answer.ExecutedSequence
		}
	}
	return message.GetReadAnswer(), sequences
}

func (c *testClient) requireAnsweringMembers(requestID uint64, expected ...int) {
	_, sequences := c.requireRelayedAnswers(requestID)
	require.Equal(c.t, expected, slices.Sorted(maps.Keys(sequences)))
}

func TestR8ForgedOrReplayedTicketIsRefused(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, other, relay := f.dialBoundClient(), f.dialBoundClient(), f.connectRelay(2)
	for index, edit := range []func(*wire.RelayedRead){
		func(read *wire.RelayedRead) { read.Ticket.MAC[0]++ },
		func(read *wire.RelayedRead) { read.Ticket.MAC = wire.RelayMAC{} },
		func(read *wire.RelayedRead) { read.TicketNumber = math.MaxUint64 },
		func(read *wire.RelayedRead) { read.Ticket.ConnectionID = other.conn.DeriveRelayKey().ConnectionID },
		func(read *wire.RelayedRead) { read.Session++ },
		func(read *wire.RelayedRead) { read.Query = nil },
	} {
		read := client.buildRelayedRead(2, 1)
		edit(read)
		require.False(t, relay.relayRead(read).HasStatement)
		require.EqualValues(t, index+1, f.getCounter("rejected.R8"))
	}
	key, answer := client.conn.DeriveRelayKey(), relay.relayRead(client.buildRelayedRead(2, 1))
	require.True(t, key.VerifyAnswer(2, answer))
	require.False(t, key.VerifyAnswer(3, answer))
	require.False(t, f.connectRelay(3).relayRead(client.buildRelayedRead(2, 1)).HasStatement)
	require.EqualValues(t, 7, f.getCounter("rejected.R8"))
	client.requirePong()
}

func TestR8SecondUseOfTicketIsOnlyForLaterSequence(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, relay := f.dialBoundClient(), f.connectRelay(2)
	earlier := relay.relayRead(client.buildRelayedRead(2, 1))
	f.script.executedSequence.Store(7)
	f.script.reportedSequence.Store(7)
	read := client.buildRelayedRead(3, 1)
	first := relay.relayRead(read)
	lowered := *first
	lowered.ExecutedSequence = 2
	for index, step := range []struct {
		name     string
		first    *wire.RelayedAnswer
		sequence uint64
	}{
		{"before the first answer", first, 6},
		{"at the first answer", first, 7},
		{"the latest state", first, mvcc.Latest},
		{"an altered first answer", &lowered, 6},
		{"the answer to an earlier ticket", earlier, 6},
	} {
		read.FirstAnswer, read.AsOfSequence = *step.first, step.sequence
		require.False(t, relay.relayRead(read).HasStatement, step.name)
		require.EqualValues(t, index+1, f.getCounter("rejected.R8"), step.name)
	}
	read.FirstAnswer, read.AsOfSequence = *first, 8
	require.NoError(t, relay.conn.Send(buildRelayBatch(read)))
	require.False(t, relay.relayRead(&wire.RelayedRead{Query: make([]byte, 256)}).HasStatement, "the read must be held until block 8")
	f.script.executedSequence.Store(9)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	frame, err := relay.conn.ReadFrame()
	require.NoError(t, err)
	var second wire.RelayedAnswer
	second.Decode(frame[wire.RelayBatchHeaderSize+8:])
	require.EqualValues(t, 8, second.ExecutedSequence)
	require.Equal(t, first.ResultDigest, second.ResultDigest, "a later frame must not change the held query")
	key := client.conn.DeriveRelayKey()
	require.True(t, key.VerifyAnswer(3, &second))
	read.AsOfSequence = 9
	require.False(t, relay.relayRead(read).HasStatement, "a third use")
}

func TestR8ReadNeedsSessionAndBindingOnOwnConnection(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, relay, ticketNumber := f.dialBoundClient(), f.connectRelay(2), uint64(1)
	isAnswered := func(session uint32) bool {
		ticketNumber++
		return relay.relayRead(client.buildRelayedRead(ticketNumber, session)).HasStatement
	}
	require.True(t, isAnswered(1))
	require.False(t, isAnswered(2), "the session is not open")

	f.storeNewCredentials()
	require.True(t, isAnswered(1))
	client.requireBinding()

	f.isLeaving.Store(true)
	require.False(t, isAnswered(1), "the replica is stopping")
	f.isLeaving.Store(false)
	require.True(t, isAnswered(1))
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_CloseSession{CloseSession: 1}})
	client.requirePong()
	require.False(t, isAnswered(1), "the session is closed")
	require.Zero(t, f.getCounter("rejected.R8"))
}

func TestR8RelayedReadIsRateLimitedAndAuditedOnce(t *testing.T) {
	f := startFixture(t, testFileLimit)
	stopAudit := f.audit.Start()
	defer stopAudit()
	client, relay := f.dialBoundClient(), f.connectRelay(2)
	f.rates[1].operators.rate.Store(2) // The fixture does not refill.
	for _, step := range []struct {
		requestID  uint64
		isAnswered bool
	}{{2, true}, {2, false}, {2, false}, {3, true}, {4, false}} {
		require.Equal(t, step.isAnswered, relay.relayRead(client.buildRelayedRead(step.requestID, 1)).HasStatement, step)
	}
	client.sendRead(4, 1, nil)
	client.requireRefusal(4, wire.RefusalReason_REFUSAL_REASON_RATE_LIMITED)

	page, err := f.audit.Fetch(t.Context(), "org2", &wire.AuditFetch{IsReadLog: true})
	require.NoError(t, err)
	var readers []string
	for _, frame := range page.Frames {
		content, err := audit.DecompressFrame(frame)
		require.NoError(t, err)
		require.NoError(t, audit.DecodeReads(content, func(read *audit.Read) {
			if read.Kind == audit.KindGet {
				readers = append(readers, string(read.Reader))
			}
		}))
	}
	require.Equal(t, slices.Repeat([]string{f.cluster.Companies[1].Operator.Identity.ID}, 2), readers)
}

func TestR8RelayTakesOneAnswerFromEachMember(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, members := f.dialBoundClient(), f.acceptRelayLinks(testTimeout)
	client.sendTickets(2, 1, 2, 0, 9)
	handle := members[1].receiveRead().Handle
	require.Equal(t, handle, members[2].receiveRead().Handle)
	members[3].sendAnswer(handle, 0, 1)
	members[1].sendAnswer(handle+relaySlotCount, 0, 2)
	members[1].sendAnswer(handle, 0, 3)
	members[1].sendAnswer(handle, 0, 4)
	members[2].sendAnswer(handle, 0, 5)
	_, sequences := client.requireRelayedAnswers(2)
	require.Equal(t, map[int]uint64{1: 3, 2: 5}, sequences)

	client.sendTickets(3, 1)
	handle = members[1].receiveRead().Handle
	f.setServingState(f.genesis.Epoch, f.cluster.Companies[0].StandbyKey)
	members[1].sendAnswer(handle, 0, 0)
	client.requireRefusal(3, wire.RefusalReason_REFUSAL_REASON_TIMEOUT) // The relay must discard its answer under the old key.

	for _, members := range [][]uint8{{1, 1}, {wire.MaxMemberCount}} {
		client.sendTickets(4, members...)
		client.requireRefusal(4, wire.RefusalReason_REFUSAL_REASON_INVALID)
	}
}

func TestR8RelayReplacesAndThenAvoidsFaultyMember(t *testing.T) {
	for name, fault := range map[string]struct {
		hedgeDelay time.Duration
		sendAnswer func(member *testMember, handle uint64)
		expected   []int
	}{
		"silent":    {time.Second, func(*testMember, uint64) {}, []int{2, 3}},
		"declining": {testTimeout, func(member *testMember, handle uint64) { member.sendReply(handle, &wire.RelayedAnswer{}) }, []int{2, 3}},
		"lying":     {testTimeout, func(member *testMember, handle uint64) { member.sendAnswer(handle, 1<<40, 1<<40) }, []int{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, testFileLimit)
			client, members := f.dialBoundClient(), f.acceptRelayLinks(fault.hedgeDelay)
			client.sendTickets(2, 1, 2, 3)
			fault.sendAnswer(members[1], members[1].receiveRead().Handle)
			answerReads(members[2:]...)
			client.requireAnsweringMembers(2, fault.expected...)
			// The read ends without a timeout or an answer from member 1, which at most gets a probe.
			f.setHedgeDelay(2 * testTimeout)
			client.sendTickets(3, 1, 2, 3)
			answerReads(members[2:]...)
			client.requireAnsweringMembers(3, 2, 3)
		})
	}
}

func TestR8RelayBlamesWrongSpareButNoMemberThatIsAhead(t *testing.T) {
	read := &relayedRead{members: make([]relayedMember, 7), required: 0b0011110, waiting: 0b0000010, answered: 0b1111101}
	read.members[0].answer.ExecutedSequence = 100
	read.members[5].answer.LastChange, read.members[6].answer.LastChange = 101, 3
	require.EqualValues(t, 0b1000000, read.findFailedMembers(0, 0b0011101))
	read.isHedged = true
	require.EqualValues(t, 0b1100010, read.findFailedMembers(0, 0b0011101))
}

func TestR8RelayReturnsIncompleteAnswersAtDeadline(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client := f.dialBoundClient()
	f.acceptRelayLinks(0)
	client.sendTickets(2, 1, 2, 3)
	client.requireAnsweringMembers(2)
}

func TestR8ReadIsRefusedIfTheKeyIsLostWhileItIsAnswered(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, serving := f.dialBoundClient(), f.node.GetServingState()
	f.acceptRelayLinks(0)
	keyless := *serving
	keyless.ActiveKey = nil
	f.script.afterRead.Store(new(func() { f.script.serving.Store(&keyless) }))
	client.sendTickets(2, 1, 2, 3)
	client.sendMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: true}})
	first := client.receiveMessage()
	f.script.serving.Store(serving) // A relayed read would now complete without a key.
	if first.GetPong() {
		first = client.receiveMessage()
	}
	require.NotNil(t, first.GetRefusal())
}

func TestR8RelayAlignsAnswersOnlyForward(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, members := f.dialBoundClient(), f.acceptRelayLinks(testTimeout)
	f.script.reportedSequence.Store(3)
	client.sendTickets(2, 1, 2)
	handle := members[1].receiveRead().Handle
	members[2].receiveRead()
	members[1].sendAnswer(handle, 5, 7)
	members[2].sendAnswer(handle, 1, 4)
	second := members[2].receiveRead()
	require.Equal(t, []uint64{5, 4}, []uint64{second.AsOfSequence, second.FirstAnswer.ExecutedSequence})
	members[2].sendAnswer(handle, 5, 5)
	client.requirePong() // The relay has not executed block 5.
	f.script.executedSequence.Store(6)
	f.emitEffects(node.Effects{HasReadStateChanged: true})
	own, sequences := client.requireRelayedAnswers(2)
	require.EqualValues(t, 5, own.ExecutedSequence)
	require.Equal(t, map[int]uint64{1: 7, 2: 5}, sequences)
}

func TestR8MalformedBatchIsCountedAndSkipped(t *testing.T) {
	f := startFixture(t, testFileLimit)
	client, relay := f.dialBoundClient(), f.connectRelay(1)
	batch := buildRelayBatch(client.buildRelayedRead(2, 1))
	require.NoError(t, relay.conn.Send(batch[:3], batch[:len(batch)-1], transport.Encoded(make([]byte, maxRelayBatchBytes+1))))
	require.True(t, relay.relayRead(client.buildRelayedRead(2, 1)).HasStatement)
	require.EqualValues(t, 3, f.getCounter("rejected."+malformedRule))
}

func TestReplayWindowAcceptsReorderedIDsOnce(t *testing.T) {
	var window replayWindow
	for _, highest := range []uint64{900, 1801, 5000, 1 << 40, math.MaxUint64} {
		for _, expected := range []error{nil, errInvalidTicket} {
			for offset := range uint64(900) {
				require.Equal(t, expected, window.accept(highest-offset))
			}
		}
	}
	require.ErrorIs(t, window.accept(5000), errOldTicket)
}

// FuzzRelayMessage authenticates query, so that it reaches the decoder, and handles frame unchanged.
func FuzzRelayMessage(f *testing.F) {
	fixture := startFixture(f, testFileLimit)
	client, ticketNumber := fixture.dialBoundClient(), uint64(1)
	key, seed := client.conn.DeriveRelayKey(), client.buildRelayedRead(1, 1)
	channel := &relayChannel{replica: fixture.replica, conn: fixture.dialClient().conn}
	channel.conn.Close()
	f.Add(seed.Query, []byte(buildRelayBatch(seed)))
	f.Add([]byte{0xff}, appendRelayReply(make([]byte, wire.RelayBatchHeaderSize), 1, &wire.RelayedAnswer{HasStatement: true}))
	f.Fuzz(func(t *testing.T, query, frame []byte) {
		_, _ = channel.answerBatch(frame), fixture.relay.handleAnswers(1, frame)
		ticketNumber++
		ticket := wire.RelayTicket{ConnectionID: key.ConnectionID, MAC: key.ComputeTicketMAC(ticketNumber, 1, query)}
		err := channel.answerRead(&wire.RelayedRead{Ticket: ticket, TicketNumber: ticketNumber, Session: 1, Query: query}, time.Now())
		expected := &wire.Query{}
		require.Equal(t, expected.UnmarshalVT(query) == nil, err == nil)
		require.True(t, err != nil || expected.EqualVT(channel.request.Query))
	})
}
