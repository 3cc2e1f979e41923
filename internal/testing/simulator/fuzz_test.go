package simulator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	fuzzLiar = 1
	// fuzzStepCount is the number of states of runFuzzScript in which a frame can be injected.
	fuzzStepCount = 4
)

// runFuzzScript takes a cluster through normal operation, a transfer, a view change whose new primary
// is the liar, and a rotation. It calls enterStep at the start of each.
func runFuzzScript(t testing.TB, observe Filter, enterStep func(s *Simulation, step uint8)) {
	options := DefaultOptions(4)
	options.Liars, options.CheckpointIntervalBlocks, options.Limits.RetainedLogBytes = []int{fuzzLiar}, 2, 2<<10
	s := New(options)
	s.AddFilter(observe)
	saveWrites := func(writeCount int) {
		for range writeCount {
			write := s.Put(0)
			require.NoError(t, s.RunUntil(stepTimeout, func() bool { return write.IsDone }))
		}
	}
	saveWrites(1)
	enterStep(s, 0)
	saveWrites(1)

	s.Crash(3)
	for _, source := range s.machines[:3] { // Otherwise they spill the log for member 3, which then needs no transfer.
		source.process.logSpill.isFull = true
	}
	saveWrites(8)
	require.NoError(t, s.RunFor(100*time.Millisecond))
	s.Start(3)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(3).IsFetchingSnapshot }))
	enterStep(s, 1)

	s.Kill(0)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return s.GetStatus(2).View > 0 }))
	enterStep(s, 2)
	s.Start(0)
	saveWrites(1)

	s.RequestRotation(fuzzLiar)
	require.NoError(t, s.RunUntil(stepTimeout, func() bool { return len(s.GetEpochs()) > 1 }))
	enterStep(s, 3)
	require.NoError(t, s.Converge())
}

// removeProposedRequests returns a proposal of an empty block with the same header, which must be signed again.
func removeProposedRequests(t testing.TB, proposal *wire.Proposal) *wire.PeerMessage {
	var block wire.Block
	require.NoError(t, block.UnmarshalVT(proposal.Block))
	block.Requests = nil
	emptyBlock, err := operation.DecodeCommittedBlock(wire.Encode(&block), wire.Digest{})
	require.NoError(t, err)
	vote := proposal.Vote.CloneVT()
	vote.Ballot.Digest = emptyBlock.Digest[:]
	return wrapProposal(vote, emptyBlock)
}

// FuzzRunningCluster has a liar send one frame to every correct replica, optionally after signing it
// again with every key that the adversary holds. The safety checks must hold and the cluster must
// converge. The corpus holds one message of each kind from each step.
func FuzzRunningCluster(fuzz *testing.F) {
	var frames [fuzzStepCount]map[string][]byte
	for step := range frames {
		frames[step] = map[string][]byte{}
	}
	var currentStep uint8
	runFuzzScript(fuzz, func(packet Packet) bool {
		kind, step := GetMessageKind(packet.Message), currentStep
		// At the start of this step, no client has signed the requests of its proposal, so no liar could have them.
		if proposal := packet.Message.GetProposal(); proposal != nil && packet.From == fuzzLiar && frames[step][kind] == nil {
			frames[step][kind] = wire.Encode(removeProposedRequests(fuzz, proposal))
			kind, step = "earlier_proposal", step+1
		}
		canLiarSend := packet.From == fuzzLiar || getOwnVote(packet.Message) == nil
		if step < fuzzStepCount && frames[step][kind] == nil && canLiarSend {
			frames[step][kind] = wire.Encode(packet.Message)
		}
		return true
	}, func(_ *Simulation, step uint8) { currentStep = step })
	for step, framesByKind := range frames {
		for _, kind := range slices.Sorted(maps.Keys(framesByKind)) {
			fuzz.Add(uint8(step), true, framesByKind[kind])
		}
	}

	fuzz.Fuzz(func(t *testing.T, injectionStep uint8, shouldSign bool, frame []byte) {
		message, err := wire.DecodePeerMessage(slices.Clone(frame))
		if err != nil {
			return
		}
		runFuzzScript(t, func(Packet) bool { return true }, func(s *Simulation, step uint8) {
			if step != injectionStep%fuzzStepCount {
				return
			}
			if shouldSign {
				s.adversary.signMessage(message)
			}
			for _, member := range []int{0, 2, 3} {
				s.Inject(Packet{From: fuzzLiar, To: member, Message: message})
			}
		})
	})
}
