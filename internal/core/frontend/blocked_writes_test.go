package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/accounting"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/core/submission"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// sentWrite is a write on a connection of its own.
type sentWrite struct {
	*testClient
	request *operation.Request
}

func (f *fixture) sendWrite(signer pkitest.Key) sentWrite {
	sent := sentWrite{f.connectClient(signer), f.signRequest(signer, buildPut([]byte(testValue)))}
	sent.sendMessage(wrapWrite(sent.request))
	return sent
}

// fillWriteQuota returns a submitted write that leaves no space for another one in its company's quota.
func (f *fixture) fillWriteQuota(signer pkitest.Key) sentWrite {
	sent := f.sendWrite(signer)
	quota := sent.connection.account.WaitingWriteCost.Parent
	quota.Limit = quota.GetUsed() * 3 / 2
	return sent
}

func (w sentWrite) executeAndRequireReply() {
	w.server.HandleOutcomes([]*node.SignedBlock{w.executeBlock(w.request)}, nil, w.newEffects())
	w.runJobs()
	_, err := operation.VerifyRangeProof(w.request, w.receiveReply().GetWriteReply().GetProof())
	require.NoError(w.t, err)
	require.False(w.t, w.connection.IsBlocked())
}

func TestBlockedWritesAreSubmittedByIdentityInTurn(t *testing.T) {
	f := newFixture(t)
	bulk, other := f.enrollReader("bulk"), f.enrollReader("other")
	first, second, fourth, third := f.fillWriteQuota(bulk), f.sendWrite(bulk), f.sendWrite(bulk), f.sendWrite(other)
	for index, write := range []sentWrite{first, second, third, fourth} {
		require.Len(t, f.submitted, index+1)
		require.Equal(t, write.request.Digest, f.submitted[index].Digest)
		require.Equal(t, write != fourth, fourth.connection.IsBlocked())
		write.executeAndRequireReply()
	}
	f.requireIdle()
}

func TestBlockedWriteResumesItsConnectionHoweverItEnds(t *testing.T) {
	for name, endWrite := range map[string]func(first, blocked sentWrite){
		"executed first": func(first, blocked sentWrite) {
			blocked.executeAndRequireReply()
			first.executeAndRequireReply()
		},
		"expired": func(_, blocked sentWrite) {
			blocked.advanceTime(submission.WaitTimeout + submission.SweepInterval)
			blocked.requireRefusal(reasonTimeout)
		},
		"revoked": func(first, blocked sentWrite) {
			revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: blocked.connection.firstIdentity.ID}}
			first.applyOperation(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})
			first.executeAndRequireReply()
			blocked.requireRefusal(wire.RefusalReason_REFUSAL_REASON_NOT_ADMITTED)
		},
		"shutting down": func(first, blocked sentWrite) {
			first.server.StartLeaving()
			first.executeAndRequireReply()
			blocked.requireRefusal(reasonNotServing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			key := f.enrollReader("app")
			first, blocked := f.fillWriteQuota(key), f.sendWrite(key)
			resumeCount := blocked.resumeCount
			endWrite(first, blocked)
			require.Equal(t, resumeCount+1, blocked.resumeCount)
			require.Len(t, f.submitted, 1)
			require.Empty(t, f.server.writes.blockedAccounts)
			f.requireIdle()
		})
	}
}

func TestStalledReplicaPausesNoConnection(t *testing.T) {
	f := newFixture(t)
	key := f.enrollReader("app")
	first, early := f.fillWriteQuota(key), f.sendWrite(key)
	require.True(t, early.connection.IsBlocked())
	f.advanceTime(executionStallTimeout)
	require.False(t, early.connection.IsBlocked())
	late := f.sendWrite(key)
	require.False(t, late.connection.IsBlocked())

	blockedBytes := &late.connection.account.blockedWriteBytes
	blockedBytes.Limit = 2 * blockedBytes.GetUsed()
	f.sendWrite(key).requireRefusal(reasonOverloaded)
	for _, write := range []sentWrite{first, early, late} {
		write.executeAndRequireReply()
	}
	f.requireIdle()
}

func TestWriteBeyondPendingBytesBlocksItsConnection(t *testing.T) {
	f := newFixture(t)
	client := f.connectClient(f.Companies[0].Operator)
	client.connection.account.PendingBytes.Limit = 0
	client.queueMessage(wrapWrite(f.signRequest(f.Companies[0].Operator, buildPut([]byte(testValue)))))
	require.True(t, client.connection.IsBlocked())
	f.runJobs()
	require.Len(t, f.submitted, 1)
}

func TestOperatorsRevocationIsNotBlocked(t *testing.T) {
	f := newFixture(t)
	operator := f.Companies[0].Operator
	revoke := &wire.Revoke{Target: &wire.Revoke_Id{Id: "spiffe://org1.example/stolen"}}
	f.fillWriteQuota(operator).sendMessage(wrapWrite(f.signRequest(operator, &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: revoke}})))
	require.Len(t, f.submitted, 2)
}

// The transport no longer counts a message once it has begun to read the next, and closing a connection frees no write.
func TestBlockedWritesOfOneIdentityHoldBoundedMemory(t *testing.T) {
	const connectionCount, maxBytes = 350, 256 << 20
	f := newFixture(t)
	key := f.enrollReader("flooder")
	f.fillWriteQuota(key)
	request := f.signRequest(key, buildPut(make([]byte, 900<<10)))
	retainedBytes := 0
	for _, client := range f.leakConnections(key, connectionCount) {
		if client.sendMessage(wrapWrite(request)); client.connection.IsBlocked() {
			retainedBytes += len(request.Encoded)
		} else {
			client.requireRefusal(reasonOverloaded)
		}
	}
	require.InDelta(t, maxBytes, retainedBytes, 2*float64(len(request.Encoded)))
	require.True(t, f.sendWrite(f.enrollReader("other")).connection.IsBlocked(), "another identity's write must still wait")
	f.advanceTime(submission.WaitTimeout + submission.SweepInterval)
	f.requireIdle()
}

func TestWritesBeyondPendingBytesHoldBoundedMemory(t *testing.T) {
	const connectionCount, maxBytes = 350, 256<<20 + accounting.MaxPendingBytesPerIdentity
	f := newFixture(t)
	key := f.enrollReader("flooder")
	request := f.signRequest(key, buildPut(make([]byte, 900<<10)))
	for _, client := range f.leakConnections(key, connectionCount) {
		client.queueMessage(wrapWrite(request))
	}
	f.runJobs()
	require.InDelta(t, maxBytes, int(f.server.Counters.WriteCount.Load())*len(request.Encoded), 3*float64(len(request.Encoded)))
	f.advanceTime(submission.WaitTimeout + submission.SweepInterval)
	f.requireIdle()
}
