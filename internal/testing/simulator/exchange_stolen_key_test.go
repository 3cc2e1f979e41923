package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// connectNewClient returns a host with one session, which every member has accepted on a bound channel.
func connectNewClient(t *testing.T, s *Simulation) *client {
	t.Helper()
	s.addClient()
	host := s.clients[len(s.clients)-1]
	for range 2 { // The first read has not asked all of them.
		read := s.startRead(host, buildGet(0))
		require.NoError(t, s.RunFor(150*time.Millisecond))
		require.NotNil(t, read.Result)
	}
	return host
}

// impersonateMembers gives the adversary the channels of members 0 to 2. They send nothing but what forge returns in
// place of an answer. answerCount counts those.
func impersonateMembers(s *Simulation, forge func(r *liedRequest, answer *wire.AnswerRow) []item) (answerCount *int) {
	answerCount = new(0)
	for _, impostor := range s.machines[:3] {
		impostor.process.alterItem = func(l *exchangeLink, original item) []item {
			answer := decodeItem[wire.AnswerRow](original, exchange.KindAnswerRow)
			if answer == nil || l.findLiedRequest(answer.Id) == nil {
				return nil
			}
			*answerCount++
			forged := &wire.AnswerRow{Id: answer.Id, Sequence: answer.Sequence}
			return append(forge(l.findLiedRequest(answer.Id), forged), buildItem(exchange.KindAnswerRow, forged))
		}
	}
	return answerCount
}

// requireForgedAnswersAreIgnored has a quorum of impostors answer a read in namedEpoch, with valid tags. With rebinds,
// they also send bindings with their keys of that epoch.
func requireForgedAnswersAreIgnored(
	t *testing.T, s *Simulation, host *client, namedEpoch *membership.Epoch, rebinds bool, violation string,
) {
	t.Helper()
	answerCount := impersonateMembers(s, func(r *liedRequest, answer *wire.AnswerRow) []item {
		r.addStatement(answer, 0, namedEpoch, &wire.ReadAnswer{LastChange: 1, Result: forgedResult})
		if rebinds {
			return r.buildEpochItems(namedEpoch)
		}
		return []item{{kind: exchange.KindEpoch, payload: namedEpoch.Encoded}}
	})
	read := s.startRead(host, buildGet(0))
	require.NoError(t, s.RunFor(100*time.Millisecond), violation)
	require.GreaterOrEqual(t, *answerCount, 3)
	require.Positive(t, host.exchange.GetStatistics().UnconfirmedReadCount, "the gateway has assembled no decision")
	require.Nil(t, read.Result)
}

// The host is idle during the rotation, so it has only the bindings with the retired keys.
func TestR3DirectAnswerNeedsBindingWithActiveKey(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4)
	host := connectNewClient(t, s)
	rotateKeys(t, s, 0, 1, 2)
	const violation = "R3 violated: retired keys answered in the current epoch"
	requireForgedAnswersAreIgnored(t, s, host, s.ledger.getLatestEpoch(), false, violation)
	require.Positive(t, host.exchange.GetStatistics().InactiveKeyReplyCount)
}

func TestR3AnswerInEpochOfEarlierMemberListDoesNotCount(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 5)
	s.RemoveMember(4)
	waitUntil(t, s, func() bool { return !s.IsChangingMembers() })
	host := connectNewClient(t, s)
	require.False(t, host.exchange.GetMembers().IsVoter(4))
	// The record of epoch 0, without the keys of the removed member, differs from a current one only in its list.
	record := &wire.Epoch{}
	require.NoError(t, record.UnmarshalVT(s.genesis.Epoch.Encoded))
	record.Keys[4] = &wire.MemberKeys{}
	earlier, err := membership.DecodeEpoch(wire.Encode(record), s.genesis.ClusterID, s.genesis.Epoch.MemberList)
	require.NoError(t, err)
	requireForgedAnswersAreIgnored(t, s, host, earlier, true, "R3 violated: an epoch of an earlier member list counted")
}

// startClusterWithExpiredBindings returns a host whose bindings, with the keys of epoch 0, have expired while it was
// idle.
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
	requireForgedAnswersAreIgnored(t, s, host, s.genesis.Epoch, false, "K3 violated: expired keys answered a read")
}

func TestK3WriteReplyNeedsUnexpiredBinding(t *testing.T) {
	t.Parallel()
	s, host := startClusterWithExpiredBindings(t)
	expired := s.genesis.Epoch
	answerCount := impersonateMembers(s, func(r *liedRequest, answer *wire.AnswerRow) []item {
		request, err := operation.DecodeRequest(r.content.Write, s.genesis.ClusterID, s.verifier)
		if err != nil {
			return nil
		}
		proof := buildForgedWriteReply(expired, 1, request).Proof
		signer := s.GetSigner(expired.GetActiveKey(r.link.server.member))
		answer.Signature = signer.Sign(operation.BuildExecutedBytes(s.genesis.ClusterID, proof.Executed))
		r.addStatement(answer, 0, expired, &wire.ReadAnswer{Result: wire.Encode(proof)})
		return []item{{kind: exchange.KindEpoch, payload: expired.Encoded}}
	})
	write := s.startWrite(host, s.buildTransaction(s.buildPut(0, nil)), nil, longDeadline)
	require.NoError(t, s.RunFor(100*time.Millisecond), "K3 violated: expired keys signed a receipt")
	require.GreaterOrEqual(t, *answerCount, 3)
	require.Positive(t, host.exchange.GetStatistics().UnconfirmedReadCount, "the gateway has assembled no decision")
	require.False(t, write.IsDone)
}

// The liar's signature is among the first q, because one correct member is cut off.
func TestW3ReplyNeedsSignatureOfActiveKey(t *testing.T) {
	t.Parallel()
	s := startCluster(t, 4, byzantineMember)
	rotateKeys(t, s, byzantineMember)
	retiredKey := s.GetSigner(s.genesis.Epoch.GetActiveKey(byzantineMember))
	write := (*Write)(nil)
	s.machines[byzantineMember].process.alterItem = func(_ *exchangeLink, original item) []item {
		answer := decodeItem[wire.AnswerRow](original, exchange.KindAnswerRow)
		if len(answer.GetSignature()) == 0 {
			return []item{original}
		}
		result := &wire.Result{}
		require.NoError(t, result.UnmarshalVT(write.recordedResult))
		executed := s.ledger.findEntry(result.Sequence).executed
		answer.Signature = retiredKey.Sign(operation.BuildExecutedBytes(s.genesis.ClusterID, executed))
		return []item{buildItem(exchange.KindAnswerRow, answer)}
	}
	s.BlockClients(2)
	write = s.Put(0)
	require.NoError(t, s.RunFor(100*time.Millisecond), "W3 violated: a receipt lacks q signatures of active keys")
	require.False(t, write.IsDone)
	require.Positive(t, s.clients[0].exchange.GetStatistics().InvalidSignatureReplyCount)
	s.BlockClients()
	waitForCode(t, s, write, wire.Code_CODE_OK)
}
