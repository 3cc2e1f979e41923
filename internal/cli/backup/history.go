package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

// maxKnownLockedBlockCount bounds the memory for the history in another company's approval.
const maxKnownLockedBlockCount = 1 << 14

// history is a decided state and the locked blocks that a restore executes on it.
type history struct {
	state.Summary
	// view is that of the highest certificate in the state's epoch, or 0 without one.
	view         uint64
	lockedBlocks []*operation.Block
}

// verifyHistory checks that a quorum of the state's epoch has locked the blocks of tail, which may be nil.
func verifyHistory(summary state.Summary, tail *wire.LogTail) (history, error) {
	h := history{Summary: summary}
	if tail == nil {
		return h, nil
	}
	ballot, phase := tail.Certificate.GetBallot(), wire.Phase_PHASE_PREPARE
	if ballot.GetPhase() == wire.Phase_PHASE_COMMIT {
		phase = ballot.Phase
	}
	if err := summary.Epoch.VerifyCertificate(signature.NewVerifier(wire.MaxMemberCount), tail.Certificate, phase); err != nil {
		return h, fmt.Errorf("the certificate of the log's tail: %w", err)
	}
	h.view = ballot.View
	for _, encoded := range tail.Blocks {
		block, err := operation.DecodeCommittedBlock(encoded, summary.ClusterID)
		if err != nil {
			return h, err
		}
		if sequence, digest := h.getLastBlock(); block.Sequence != sequence+1 || block.Parent != digest {
			return h, fmt.Errorf("locked block %d is not the child of block %d", block.Sequence, sequence)
		}
		h.lockedBlocks = append(h.lockedBlocks, block)
	}
	if sequence, digest := h.getLastBlock(); (len(tail.Blocks) > 0 || ballot.Sequence >= sequence) && wire.Digest(ballot.Digest) != digest {
		return h, fmt.Errorf("the certificate of the log's tail does not name its last block, %d", sequence)
	}
	// A replica replies for membership commands only after their decision is durable (O5). A child proves that decision.
	if index := slices.IndexFunc(h.lockedBlocks, func(block *operation.Block) bool {
		isDecided := phase == wire.Phase_PHASE_COMMIT || block.Sequence < ballot.Sequence
		return (block.HasMembershipCommands() && !isDecided) || !block.IsExecutableIn(summary.Epoch.Number)
	}); index >= 0 {
		h.lockedBlocks = h.lockedBlocks[:index]
	}
	return h, nil
}

func (h *history) encodeDigests() *wire.KnownHistory {
	known := &wire.KnownHistory{Sequence: h.Sequence, BlockDigest: h.BlockDigest[:], View: h.view}
	for _, block := range h.lockedBlocks {
		known.LockedBlockDigests = append(known.LockedBlockDigests, block.Digest[:])
	}
	return known
}

// decodeDigests returns a history that suffices for comparisons, or nil if known is absent or malformed.
func decodeDigests(known *wire.KnownHistory) *history {
	digest, err := wire.ParseDigest(known.GetBlockDigest())
	if err != nil || len(known.LockedBlockDigests) > maxKnownLockedBlockCount {
		return nil
	}
	h := &history{Summary: state.Summary{Sequence: known.Sequence, BlockDigest: digest}, view: known.View}
	for _, encoded := range known.LockedBlockDigests {
		block := &operation.Block{}
		if block.Digest, err = wire.ParseDigest(encoded); err != nil {
			return nil
		}
		h.lockedBlocks = append(h.lockedBlocks, block)
	}
	return h
}

func (h *history) getLastBlock() (sequence uint64, digest wire.Digest) {
	if len(h.lockedBlocks) == 0 {
		return h.Sequence, h.BlockDigest
	}
	last := h.lockedBlocks[len(h.lockedBlocks)-1]
	return last.Sequence, last.Digest
}

func (h *history) getLastSequence() uint64 { return h.Sequence + uint64(len(h.lockedBlocks)) }

// findLastLockedWrite returns the last locked block that has requests, or nil.
func (h *history) findLastLockedWrite() *operation.Block {
	for _, block := range slices.Backward(h.lockedBlocks) {
		if len(block.Requests) > 0 {
			return block
		}
	}
	return nil
}

// lacksDecisionOf reports whether h ends before the last decided block of other, or has locked another one.
func (h *history) lacksDecisionOf(other *history) bool {
	return other.Sequence > h.getLastSequence() || other.Sequence > h.Sequence && h.lockedBlocks[other.Sequence-h.Sequence-1].Digest != other.BlockDigest
}

// compareLocks orders histories that lack no decision of each other as a view change does (V3).
func compareLocks(first, second *history) int {
	return cmp.Or(cmp.Compare(first.view, second.view), cmp.Compare(first.getLastSequence(), second.getLastSequence()))
}

func (h *history) isOutrankedBy(other *history) bool {
	return h.lacksDecisionOf(other) || !other.lacksDecisionOf(h) && compareLocks(h, other) < 0
}

// selectSource returns the file that holds every saved write that any of files holds.
func selectSource(files []*File) (*File, error) {
	var candidates []*File
	for _, file := range files {
		isCandidate := true
		for _, other := range files {
			if file.Sequence == other.Sequence && file.StateDigest != other.StateDigest {
				return nil, fmt.Errorf("%w: %s and %s have different states at sequence %d: compare them with a third survivor's export of that sequence",
					membership.ErrInvalidRestore, file.GetPath(), other.GetPath(), file.Sequence)
			}
			isCandidate = isCandidate && !file.history.lacksDecisionOf(&other.history)
		}
		if isCandidate {
			candidates = append(candidates, file)
		}
	}
	// Of two files with the same blocks, more survivors can confirm the earlier state.
	return slices.MaxFunc(candidates, func(first, second *File) int {
		return cmp.Or(compareLocks(&first.history, &second.history), cmp.Compare(second.Sequence, first.Sequence))
	}), nil
}
