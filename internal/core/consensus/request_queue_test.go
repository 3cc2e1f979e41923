package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/core/consensus"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

func buildWorkload(company int, name string) *membership.Identity {
	identity := &membership.Identity{Member: company}
	identity.ID, identity.Role = name, pki.RoleWorkload
	return identity
}

func (f *fixture) buildTransaction(entry *wire.Operation, operationCount int) *operation.Request {
	return f.signRequest(&wire.RequestBody{Transaction: wire.Encode(&wire.Transaction{Operations: slices.Repeat([]*wire.Operation{entry}, operationCount)})})
}

func (f *fixture) buildPuts(putCount int) *operation.Request {
	return f.buildTransaction(&wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{}}}, putCount)
}

// fillQueue queues transactions of 512 puts until one is refused, and returns the cost of the others.
func (f *fixture) fillQueue(signer *membership.Identity) (cost int) {
	for request := f.buildPuts(512); f.core.EnqueueRequest(signer, 0, request); request = f.buildPuts(512) {
		cost += request.ComputeCost()
	}
	return cost
}

// becomePrimary starts the view whose primary is the member under test, and returns what it proposes.
func (f *fixture) becomePrimary() []*operation.Block {
	f.enterView(self)
	for _, member := range quorumMembers {
		f.sendViewChange(member, self, nil)
	}
	for range 100 {
		f.advance()
	}
	return f.listProposedBlocks()
}

func (f *fixture) listProposedBlocks() (blocks []*operation.Block) {
	for _, envelope := range f.outbox.Messages {
		if proposal := envelope.Message.GetProposal(); proposal != nil && envelope.Member == 0 {
			block := f.core.GetUncommittedBlock(consensus.Reference{Sequence: proposal.Vote.Ballot.Sequence, Digest: wire.Digest(proposal.Vote.Ballot.Digest)})
			if block == nil {
				block = f.committed[proposal.Vote.Ballot.Sequence-f.committed[0].Sequence]
			}
			blocks = append(blocks, block)
		}
	}
	return blocks
}

func TestV5FloodLeavesRoomForOtherIdentitiesAndCompanies(t *testing.T) {
	const queueCost = 32 << 20
	f := newFixtureWithTip(t)
	require.InEpsilon(t, queueCost/2, f.fillQueue(buildWorkload(0, "first")), 0.02)
	require.InEpsilon(t, queueCost/4, f.fillQueue(buildWorkload(0, "second")), 0.05)
	require.InEpsilon(t, queueCost/2, f.fillQueue(buildWorkload(1, "other")), 0.02)
}

func TestV5SmallWritesAndRevocationsOvertakeFlood(t *testing.T) {
	f := newFixture(t)
	operator := f.Companies[0].Operator.Identity
	for index := range 32 {
		require.True(t, f.core.EnqueueRequest(buildWorkload(index%2, fmt.Sprint("flood", index)), 0, f.buildPuts(512)))
	}
	f.fillQueue(buildWorkload(0, "flood"))
	f.fillQueue(operator)
	overtaking := map[*membership.Identity]*operation.Request{
		buildWorkload(0, "neighbour"): f.buildPuts(1),
		buildWorkload(1, "other"):     f.buildPuts(1),
		operator:                      f.buildTransaction(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{}}}, 1),
	}
	for signer, request := range overtaking {
		require.True(t, f.core.EnqueueRequest(signer, 0, request))
	}
	blocks := f.becomePrimary()
	require.Len(t, blocks, 1, "the primary keeps the rest of the flood in its queue")
	for signer, request := range overtaking {
		isProposed := slices.ContainsFunc(blocks[0].Requests[:len(overtaking)], func(other *operation.Request) bool { return other.Digest == request.Digest })
		require.True(t, isProposed, signer.ID)
	}
}

func TestV5SmallWritesAndRevocationsOvertakeLargePuts(t *testing.T) {
	f := newFixture(t)
	largePut := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Ciphertext: make([]byte, wire.MaxValueBytes)}}}
	for range 64 {
		f.core.EnqueueRequest(buildWorkload(0, "flood"), 0, f.buildTransaction(largePut, 1))
	}
	put, revocation := f.buildPuts(1), f.buildTransaction(&wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{}}}, 1)
	require.True(t, f.core.EnqueueRequest(buildWorkload(1, "other"), 0, put))
	require.True(t, f.core.EnqueueRequest(f.Companies[0].Operator.Identity, 0, revocation))
	proposed := f.becomePrimary()[0].Requests
	require.ElementsMatch(t, []wire.Digest{put.Digest, revocation.Digest}, []wire.Digest{proposed[0].Digest, proposed[1].Digest})
}

func TestO1BackupRefusesBlockAboveCostLimit(t *testing.T) {
	f := newFixtureWithTip(t)
	block := f.buildBlock(f.parent, f.buildPuts(wire.MaxOperationCount), f.buildPuts(1))
	f.sendProposal(0, block)
	require.False(t, f.hasVoted(preparePhase, 0, block))
	require.EqualValues(t, 1, f.core.GetRequestedView())
}

func TestO1BackupPreparesBoundedCostAheadOfExecution(t *testing.T) {
	const windowCost = 8 << 20
	f := newFixtureWithTip(t)
	f.isExecutionHeld = true
	preparedCost, block := 0, f.parent
	for range 20 {
		block = f.buildBlock(block, f.buildPuts(wire.MaxOperationCount))
		if f.commitBlock(block); f.hasVoted(preparePhase, 0, block) {
			preparedCost += block.GetCost()
		}
	}
	require.InDelta(t, windowCost, preparedCost, float64(block.GetCost()))
}

func TestFrameStaysQueuedUntilItsLastDeadline(t *testing.T) {
	f := newFixtureWithTip(t)
	frame := f.buildRequest(1)
	frame.Body.DeadlineNs = f.clock.Now.Add(time.Second).UnixNano()
	frame.Writes = append(frame.Writes, operation.Write{Body: &wire.RequestBody{DeadlineNs: f.clock.Now.Add(5 * time.Second).UnixNano()}})
	require.True(t, f.core.EnqueueRequest(buildWorkload(1, "host"), 0, frame))
	f.advanceClock(4 * time.Second)
	require.Equal(t, 1, f.core.GetQueuedRequestCount())
	f.advanceClock(2 * time.Second)
	require.Zero(t, f.core.GetQueuedRequestCount())
}
