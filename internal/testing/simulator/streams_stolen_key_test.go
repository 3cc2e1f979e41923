//go:build streams

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// impersonateMember gives the adversary a member's end of a connection, and returns that end. respond gets
// each message in place of the member.
func impersonateMember(t *testing.T, s *Simulation, host *client, member int, respond func(c *clientConnection, message *wire.ClientMessage)) *clientConnection {
	t.Helper()
	c := findConnection(t, s, host, member)
	c.socket.handleMessage = func(encoded []byte) {
		message := &wire.ClientMessage{}
		require.NoError(t, message.UnmarshalVT(encoded))
		respond(c, message)
	}
	return c
}

// bindWithKeyOf replaces a connection's bindings by one with the member's active key in keyEpoch, and sends the record of namedEpoch.
func bindWithKeyOf(s *Simulation, c *clientConnection, keyEpoch, namedEpoch *membership.Epoch) {
	owner := c.socket.owner
	binding := membership.SignBinding(s.genesis.ClusterID, c.exporter, owner.credentials.Channel, s.signers[string(keyEpoch.GetActiveKey(owner.member))])
	c.queueLie(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Binding{Binding: binding}})
	c.queueLie(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Epoch{Epoch: namedEpoch.Encoded}})
	c.socket.Flush()
}

// requireForgedDirectAnswersAreIgnored has the first memberCount members' impostors answer a read in namedEpoch.
func requireForgedDirectAnswersAreIgnored(t *testing.T, s *Simulation, host *client, memberCount int, keyEpoch, namedEpoch *membership.Epoch, violation string) {
	t.Helper()
	answerCount := 0
	for member := range memberCount {
		c := impersonateMember(t, s, host, member, func(c *clientConnection, message *wire.ClientMessage) {
			if message.GetRead() != nil {
				answerCount++
				sendAnswers(c, message.RequestId, buildForgedAnswer(member, namedEpoch))
			}
		})
		if keyEpoch != nil {
			bindWithKeyOf(s, c, keyEpoch, namedEpoch)
		}
	}
	read := s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(100*time.Millisecond), violation)
	require.GreaterOrEqual(t, answerCount, memberCount)
	require.Nil(t, read.Result)
}

func TestR3DirectAnswerNeedsBindingWithActiveKey(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, DefaultOptions(4))
	rotateKeys(t, s, 0, 1, 2)
	requireForgedDirectAnswersAreIgnored(t, s, connectNewClient(t, s), 3, s.genesis.Epoch, s.ledger.getLatestEpoch(), "R3 violated: retired keys answered in the current epoch")
}

func TestR3AnswerInEpochOfEarlierMemberListDoesNotCount(t *testing.T) {
	t.Parallel()
	s := startClusterWithOptions(t, DefaultOptions(5))
	s.RemoveMember(4)
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	rotateKeys(t, s, 0, 1, 2)
	host := connectNewClient(t, s)
	require.False(t, host.host.GetMembers().IsVoter(4))
	// The record of epoch 0, without the keys of the removed member, differs from a current one only in its list.
	record := &wire.Epoch{}
	require.NoError(t, record.UnmarshalVT(s.genesis.Epoch.Encoded))
	record.Keys[4] = &wire.MemberKeys{}
	earlier, err := membership.DecodeEpoch(wire.Encode(record), s.genesis.ClusterID, s.genesis.Epoch.MemberList)
	require.NoError(t, err)
	requireForgedDirectAnswersAreIgnored(t, s, host, 3, earlier, earlier, "R3 violated: an epoch of an earlier member list counted")
}

// startClusterWithExpiredBindings returns a host whose bindings, with the keys of epoch 0, have expired while it was idle.
func startClusterWithExpiredBindings(t *testing.T) (*Simulation, *client) {
	options := DefaultOptions(4)
	options.RotationInterval = 2 * time.Second
	s := startClusterWithOptions(t, options)
	host := connectNewClient(t, s)
	require.Len(t, s.GetEpochs(), 1)
	require.NoError(t, s.RunFor(5*time.Second))
	return s, host
}

func TestK3AnswerNeedsUnexpiredBinding(t *testing.T) {
	t.Parallel()
	s, host := startClusterWithExpiredBindings(t)
	requireForgedDirectAnswersAreIgnored(t, s, host, 3, nil, s.genesis.Epoch, "K3 violated: expired keys answered a read")
}

func TestK3WriteReplyNeedsUnexpiredBinding(t *testing.T) {
	t.Parallel()
	s, host := startClusterWithExpiredBindings(t)
	replyCount := 0
	for member := range 3 {
		impersonateMember(t, s, host, member, func(c *clientConnection, message *wire.ClientMessage) {
			if request, err := operation.DecodeRequest(message.GetWrite(), s.genesis.ClusterID, s.verifier); err == nil {
				replyCount++
				reply := buildForgedWriteReply(s.genesis.Epoch, 1, request)
				reply.Signature = s.GetSigner(s.genesis.Epoch.GetActiveKey(member)).Sign(operation.BuildExecutedBytes(s.genesis.ClusterID, reply.Proof.Executed))
				c.queueLie(&wire.ReplicaMessage{RequestId: message.RequestId, Body: &wire.ReplicaMessage_WriteReply{WriteReply: reply}})
				c.socket.Flush()
			}
		})
	}
	write := s.startWrite(host, s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(100*time.Millisecond), "K3 violated: expired keys signed a receipt")
	require.GreaterOrEqual(t, replyCount, 3)
	require.False(t, write.IsDone)
}

// The liar's reply is among the first q, because one correct member is cut off.
func TestW3ReplyNeedsSignatureOfActiveKey(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, byzantineMember)
	rotateKeys(t, s, byzantineMember)
	retiredKey := s.GetSigner(s.genesis.Epoch.GetActiveKey(byzantineMember))
	findConnection(t, s, s.clients[0], byzantineMember).socket.alterMessage = func(encoded []byte) [][]byte {
		message := &wire.ReplicaMessage{}
		if require.NoError(t, message.UnmarshalVT(encoded)); message.GetWriteReply() != nil {
			message.GetWriteReply().Signature = retiredKey.Sign(operation.BuildExecutedBytes(s.genesis.ClusterID, message.GetWriteReply().Proof.Executed))
		}
		return [][]byte{wire.Encode(message)}
	}
	s.BlockClients(2)
	write := s.Put(0)
	require.NoError(t, s.RunFor(100*time.Millisecond), "W3 violated: a receipt lacks q signatures of active keys")
	require.False(t, write.IsDone)
	require.EqualValues(t, 1, s.clients[0].host.GetMemberCounters()[byzantineMember].ForgedCount)
	s.BlockClients()
	waitForCode(t, s, write, wire.Code_CODE_OK)
}
