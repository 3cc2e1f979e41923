//go:build streams

package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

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

// buildAnswer returns an answer of member to a frame with one read, with the result.
func buildAnswer(member int, epoch *membership.Epoch, read *wire.ReadAnswer) *wire.FrameAnswer {
	digest := operation.ComputeResultDigest(read.Result)
	statement := wire.NewStatement(read.LastChange, digest[:])
	return &wire.FrameAnswer{Member: uint32(member), EpochDigest: epoch.Digest[:], Statements: statement[:], Results: protowire.AppendBytes(nil, read.Result)}
}

func buildForgedAnswer(member int, epoch *membership.Epoch) *wire.FrameAnswer {
	return buildAnswer(member, epoch, &wire.ReadAnswer{LastChange: 1, Result: forgedResult})
}

func sendAnswers(c *clientConnection, requestID uint64, answers ...*wire.FrameAnswer) {
	c.queueLie(&wire.ReplicaMessage{RequestId: requestID, Body: &wire.ReplicaMessage_ReadReply{ReadReply: &wire.ReadReply{Answers: answers}}})
	c.socket.Flush()
}

// buildCurrentAnswer returns the Byzantine member's true answer to a get of key 0 by host.
func buildCurrentAnswer(t *testing.T, s *Simulation, host *client) *wire.FrameAnswer {
	faulty := s.machines[byzantineMember].process.node
	read, err := faulty.Read(host.keys[0].Identity, buildGet(0), mvcc.Latest, true)
	require.NoError(t, err)
	return buildAnswer(byzantineMember, faulty.GetServingState().Epoch, read)
}

func TestR3ResultMustMatchDigestOfQuorum(t *testing.T) {
	t.Parallel()
	const firstSource = 0
	s := startCluster(t, 4, firstSource)
	host, forgedCount := connectNewClient(t, s), 0
	forged := buildForgedAnswer(firstSource, s.genesis.Epoch)
	forged.Statements = buildCurrentAnswer(t, s, host).Statements
	impersonateMember(t, s, host, firstSource, func(c *clientConnection, message *wire.ClientMessage) {
		if message.GetRead().GetIncludesResults() {
			forgedCount++
			sendAnswers(c, message.RequestId, forged)
		}
	})
	read := s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(100*time.Millisecond), "R3 violated: a forged result under true statements")
	require.Positive(t, forgedCount)
	require.EqualValues(t, 1, read.Result.GetValue().GetCurrentVersion())
}

// One member misses a write. Together with the Byzantine one, which answers twice, that is q-1 stale answers.
func TestR3OneAnswerFewerThanQuorumDecidesNothing(t *testing.T) {
	t.Parallel()
	const laggingMember = 2
	s := startCluster(t, 4, byzantineMember)
	host := connectNewClient(t, s)
	stale := buildCurrentAnswer(t, s, host)
	dropMessages(s, func(packet Packet) bool { return packet.To == laggingMember })
	requireSavedPut(t, s, 0)
	impersonateMember(t, s, host, byzantineMember, func(c *clientConnection, message *wire.ClientMessage) {
		sendAnswers(c, message.RequestId, stale)
		sendAnswers(c, message.RequestId, stale)
	})
	host.blockedMembers = 1<<laggingMember - 1
	// Only one member is asked for a frame's results. Over several frames, that is also one of the stale two.
	for range 4 {
		read := s.startRead(host, buildGet(0))
		require.NoError(t, s.RunFor(time.Second), "P2 violated: q-1 stale answers decided a read")
		require.Nil(t, read.Result)
		require.Equal(t, 2, host.host.CancelRead(read.core))
	}
}

func TestG2GatewayCannotChangeAnswers(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	host := connectNewClient(t, s)
	stale := buildCurrentAnswer(t, s, host)
	putEverywhere(t, s, 0)
	current := buildCurrentAnswer(t, s, host)
	require.Len(t, stale.Results, len(current.Results))
	s.gateways[0].tamper = func(c *hostConnection, packet channel.Packet, to direction) bool {
		packet.Body = bytes.ReplaceAll(bytes.ReplaceAll(packet.Body, current.Statements, stale.Statements), current.Results, stale.Results)
		c.injectPacket(0, packet, to)
		return false
	}
	read := s.startRead(host, buildGet(0))
	require.NoError(t, s.RunUntil(time.Second, func() bool { return read.Result != nil }), "G2 violated: changed answers counted")
	require.EqualValues(t, 2, read.Result.GetValue().GetCurrentVersion())
	require.Positive(t, host.router.GetStatistics().ForgedRecordCount)
}

// A stall has raised the host's timeout to its limit, and with it the lifetime of a frame.
func TestReadThatAwaitsLiarAsksFailedMemberAgain(t *testing.T) {
	t.Parallel()
	const liar, resetMember = 3, 2
	options := DefaultOptions(4)
	options.Liars = []int{liar}
	s := startClusterWithOptions(t, options)
	host := connectNewClient(t, s)
	for member := range 4 {
		s.scheduleAfter(900*time.Millisecond, s.Pause(member))
	}
	s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(950*time.Millisecond))

	s.adversary.isSilent, s.adversary.replyStrategy = true, withholdReplies
	read := s.startRead(host, buildGet(0))
	findConnection(t, s, host, resetMember).socket.Close()
	require.NoError(t, s.RunUntil(3*time.Second, func() bool { return read.Result != nil }))
}

// putEverywhere returns once every member has executed a new version of key.
func putEverywhere(t *testing.T, s *Simulation, key int) {
	t.Helper()
	sequence := requireSavedPut(t, s, key).Result.Sequence
	waitUntil(t, s, func() bool {
		return !slices.ContainsFunc(s.machines, func(target *machine) bool { return !s.isServing(target, sequence) })
	})
}
