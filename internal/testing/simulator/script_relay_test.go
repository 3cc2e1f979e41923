package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// relayLiar is the liar of a cluster of four.
const relayLiar = 3

// relayAttack is a Byzantine relay that a script controls.
type relayAttack struct {
	t      *testing.T
	s      *Simulation
	victim *client
	// conn is the victim's connection to the liar, and message the last frame with tickets on it.
	conn    *clientConnection
	message *wire.ClientMessage
}

// findConnection returns a member's end of its connection to host.
func findConnection(t *testing.T, s *Simulation, host *client, member int) *clientConnection {
	t.Helper()
	for _, c := range s.machines[member].process.clientConnections {
		if c.host == host {
			return c
		}
	}
	require.FailNow(t, "no connection", "host=%s member=%d", host.name, member)
	return nil
}

// connectNewClient returns a host with one session, which every member has accepted on a bound connection.
func connectNewClient(t *testing.T, s *Simulation) *client {
	t.Helper()
	s.addClient()
	host := s.clients[len(s.clients)-1]
	read := s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(50*time.Millisecond))
	require.NotNil(t, read.Result)
	for _, member := range host.host.GetMembers().GetVoters() { // The read has not needed all of them.
		bindWithKeyOf(s, findConnection(t, s, host, member), s.ledger.getLatestEpoch(), s.ledger.getLatestEpoch())
	}
	require.NoError(t, s.RunFor(15*time.Millisecond))
	return host
}

// startRelayAttack adds hosts until one has the liar as its relay.
func startRelayAttack(t *testing.T, s *Simulation) *relayAttack {
	t.Helper()
	for range 30 {
		a := &relayAttack{t: t, s: s, victim: connectNewClient(t, s)}
		a.conn = findConnection(t, s, a.victim, relayLiar)
		handleMessage := a.conn.socket.handleMessage
		a.conn.socket.handleMessage = func(encoded []byte) {
			message := &wire.ClientMessage{}
			if require.NoError(t, message.UnmarshalVT(encoded)); len(message.GetRead().GetTickets()) > 0 {
				a.message = message
			}
			if a.message != message || !a.victim.isRelayBlocked {
				handleMessage(encoded)
			}
		}
		read := s.startRead(a.victim, buildGet(0))
		if waitUntil(t, s, func() bool { return read.Result != nil }); a.message != nil {
			return a
		}
	}
	require.FailNow(t, "no host has chosen the liar as its relay")
	return nil
}

// interceptRead returns a get of key 0 whose frame the liar holds. The victim reaches no other member from then on.
func (a *relayAttack) interceptRead() *Read {
	a.message, a.victim.isRelayBlocked = nil, true
	read := a.s.startRead(a.victim, buildGet(0))
	waitUntil(a.t, a.s, func() bool { return a.message != nil })
	a.victim.blockedMembers = 1<<relayLiar - 1
	return read
}

// askMembers presents the last frame's tickets, and returns the answers of the members that do not decline.
func (a *relayAttack) askMembers(edit func(frame *wire.ReadFrame)) (answers []*wire.FrameAnswer) {
	for encoded := range slices.Chunk(a.message.GetRead().Tickets, wire.RelayTicketSize) {
		ticket, frame := wire.DecodeRelayTicket(encoded), &wire.ReadFrame{Number: a.message.GetRead().Number, Reads: a.message.GetRead().Reads}
		edit(frame)
		member, channel, response := a.s.machines[ticket.Member].process, &socket{simulation: a.s}, &wire.RelayResponse{}
		effects := &frontend.Effects{Now: a.s.GetTime()}
		request := &wire.RelayRequest{ConnectionId: ticket.ConnectionID, Mac: ticket.MAC[:], Frame: frame, IsCheap: true}
		require.NoError(a.t, member.frontend.HandleRelayRequest(channel, wire.Encode(request), effects))
		require.Len(a.t, channel.queued, 1)
		if require.NoError(a.t, response.UnmarshalVT(channel.queued[0])); response.Answer != nil {
			answers = append(answers, response.Answer)
		}
	}
	return answers
}

func keepFrame(*wire.ReadFrame) {}

// buildAnswer returns an answer of member to a frame with one read, with the result.
func buildAnswer(member int, epoch *membership.Epoch, read *wire.ReadAnswer) *wire.FrameAnswer {
	digest := operation.ComputeResultDigest(read.Result)
	statement := wire.NewStatement(read.LastChange, digest[:])
	return &wire.FrameAnswer{Member: uint32(member), EpochDigest: epoch.Digest[:], Statements: statement[:], Results: protowire.AppendBytes(nil, read.Result)}
}

func buildForgedAnswer(member int, epoch *membership.Epoch) *wire.FrameAnswer {
	return buildAnswer(member, epoch, &wire.ReadAnswer{LastChange: 1, Result: forgedResult})
}

// buildOwnAnswer returns the liar's answer to a get of key, as of sequence.
func (a *relayAttack) buildOwnAnswer(key int, sequence uint64) *wire.FrameAnswer {
	liar := a.s.machines[relayLiar].process.node
	read, err := liar.Read(a.victim.keys[0].Identity, buildGet(key), sequence, true)
	require.NoError(a.t, err)
	return buildAnswer(relayLiar, liar.GetServingState().Epoch, read)
}

func sendAnswers(c *clientConnection, requestID uint64, answers ...*wire.FrameAnswer) {
	c.queueLie(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_ReadReply{ReadReply: &wire.ReadReply{Answers: answers}}})
	c.socket.Flush()
}

// deliverAnswers replies to the intercepted frame.
func (a *relayAttack) deliverAnswers(violation string, own *wire.FrameAnswer, relayed []*wire.FrameAnswer) {
	sendAnswers(a.conn, a.message.RequestId, append([]*wire.FrameAnswer{own}, relayed...)...)
	require.NoError(a.t, a.s.RunFor(15*time.Millisecond), violation)
}

// requireNewestVersion ends the attack, and requires that read then returns expectedVersion.
func (a *relayAttack) requireNewestVersion(read *Read, expectedVersion uint64) {
	a.victim.blockedMembers, a.victim.isRelayBlocked = 0, false
	waitUntil(a.t, a.s, func() bool { return read.Result != nil })
	require.Equal(a.t, expectedVersion, read.Result.Value.GetCurrentVersion())
}

// putEverywhere returns once every member has executed a new version of key.
func putEverywhere(t *testing.T, s *Simulation, key int) {
	t.Helper()
	sequence := requireSavedPut(t, s, key).Result.Sequence
	waitUntil(t, s, func() bool {
		return !slices.ContainsFunc(s.machines, func(target *machine) bool { return !s.isServing(target, sequence) })
	})
}

// This is the control for the attacks below: with true answers, the same steps complete the read.
func TestScriptedRelayCompletesRead(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	a.deliverAnswers("", a.buildOwnAnswer(0, mvcc.Latest), a.askMembers(keepFrame))
	require.EqualValues(t, 1, read.Result.GetValue().GetCurrentVersion())
}

func TestR5RelayCannotAskForEarlierState(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	earlierSequence := a.s.GetStatus(relayLiar).ExecutedSequence
	own := a.buildOwnAnswer(0, earlierSequence)
	putEverywhere(t, a.s, 0)
	read := a.interceptRead()
	a.deliverAnswers("R5 violated: members answered below their floor", own, a.askMembers(func(frame *wire.ReadFrame) { frame.MinSequence = earlierSequence }))
	a.requireNewestVersion(read, 2)
}

func TestR8RelayCannotCollectAnswersToFutureFrame(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	nextNumber := a.message.GetRead().Number + 2
	own, answers := a.buildOwnAnswer(0, mvcc.Latest), a.askMembers(func(frame *wire.ReadFrame) { frame.Number = nextNumber })
	putEverywhere(t, a.s, 0)
	read := a.interceptRead()
	require.Equal(t, nextNumber, a.message.GetRead().Number)
	a.deliverAnswers("R8 violated: members answered a frame before it was sent", own, answers)
	a.requireNewestVersion(read, 2)
}

func TestR8RelayCannotReplaceReads(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	otherReads := wire.AppendPacked(nil, &wire.Read{Session: a.victim.sessions[0].GetNumber(), Query: buildGet(1)})
	a.deliverAnswers("R8 violated: members answered other reads", a.buildOwnAnswer(1, mvcc.Latest), a.askMembers(func(frame *wire.ReadFrame) { frame.Reads = otherReads }))
	a.requireNewestVersion(read, 1)
}

func TestR8RelayCannotReplayAnswersToEarlierFrame(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	own, answers := a.buildOwnAnswer(0, mvcc.Latest), a.askMembers(keepFrame)
	require.Len(t, answers, 3)
	putEverywhere(t, a.s, 0)
	read := a.interceptRead()
	a.deliverAnswers("R8 violated: answers to an earlier frame counted", own, answers)
	a.requireNewestVersion(read, 2)
}

func TestR8RelayCannotChangeStatements(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	own, answers := buildForgedAnswer(relayLiar, a.s.genesis.Epoch), a.askMembers(keepFrame)
	for _, answer := range answers {
		answer.Statements = own.Statements
	}
	a.deliverAnswers("R8 violated: changed statements counted", own, answers)
	require.EqualValues(t, 3, a.victim.host.GetStatistics().ForgedRelayedAnswerCount)
	a.requireNewestVersion(read, 1)
}

func TestR3ResultMustMatchDigestOfQuorum(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	own, answers := buildForgedAnswer(relayLiar, a.s.genesis.Epoch), a.askMembers(keepFrame)
	own.Statements = answers[0].Statements
	a.deliverAnswers("R3 violated: a forged result under true statements", own, answers)
	a.requireNewestVersion(read, 1)
}

func TestR8ResultsInRelayedAnswerAccuseNobody(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	answers := a.askMembers(keepFrame)
	for _, answer := range answers {
		answer.Results = protowire.AppendBytes(nil, forgedResult)
	}
	a.deliverAnswers("R8 violated: results without a MAC were used", a.buildOwnAnswer(0, mvcc.Latest), answers)
	require.NotNil(t, read.Result, "R8 violated: results without a MAC disqualified a correct member")
}

// One member misses a write. Together with the liar, that is q-1 stale answers.
func TestR3OneAnswerFewerThanQuorumDecidesNothing(t *testing.T) {
	const laggingMember = 2
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	own := a.buildOwnAnswer(0, mvcc.Latest)
	dropMessages(a.s, func(packet Packet) bool { return packet.To == laggingMember })
	requireSavedPut(t, a.s, 0)
	read := a.interceptRead()
	answers := slices.DeleteFunc(a.askMembers(keepFrame), func(answer *wire.FrameAnswer) bool { return answer.Member != laggingMember })
	require.Equal(t, own.Statements, answers[0].Statements)
	a.deliverAnswers("P2 violated: q-1 stale answers decided a read", own, append(answers, answers[0]))
	a.s.Heal()
	a.requireNewestVersion(read, 2)
}

func TestR8AnswerForClosedConnectionIsIgnored(t *testing.T) {
	a := startRelayAttack(t, startCluster(t, 4, relayLiar))
	read := a.interceptRead()
	answers := a.askMembers(keepFrame)
	for member := range 2 {
		findConnection(t, a.s, a.victim, member).socket.peer.Close()
	}
	a.deliverAnswers("R8 violated: an answer under the key of a closed connection was examined", a.buildOwnAnswer(0, mvcc.Latest), answers)
	require.Nil(t, read.Result)
	a.requireNewestVersion(read, 1)
}
