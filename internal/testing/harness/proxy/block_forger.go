package proxy

import (
	"bytes"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// blockForger makes the block that all twins of one victim offer and confirm.
type blockForger struct {
	fault *activeFault

	mutex sync.Mutex
	// head is the last block that the victim has stated to have executed.
	head   *wire.BlockReference
	forged *operation.Block
}

func (b *blockForger) recordExecution(executed *wire.BlockReference) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.forged != nil && bytes.Equal(executed.GetDigest(), b.forged.Digest[:]) {
		b.fault.forgedExecutionCount.Add(1)
	}
	if len(executed.GetDigest()) == len(wire.Digest{}) && executed.Sequence >= b.head.GetSequence() {
		b.head = executed
	}
}

// forgeLog returns a child of the victim's last block that no correct member has voted for, with the
// best commit certificate that the proxy's keys allow. It returns nil until it knows that last block.
func (b *blockForger) forgeLog(victim *wire.Status, sequence uint64) (response *wire.LogResponse, kind string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if victim == nil || b.head == nil || b.head.Sequence+1 != sequence {
		return nil, ""
	}
	if b.forged == nil || b.forged.Sequence != sequence || b.forged.Epoch != victim.Epoch {
		b.forged = operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: victim.Epoch, Sequence: sequence, Parent: wire.Digest(b.head.Digest), Time: time.Now().UnixNano()}, nil)
	}
	ballot := &wire.Ballot{Phase: wire.Phase_PHASE_COMMIT, Epoch: victim.Epoch, View: victim.View, Sequence: sequence, Digest: b.forged.Digest[:]}
	var valid, invalid []*wire.MemberSignature
	genesis := b.fault.genesis
	for member := range genesis.Epoch.GetMemberCount() {
		key, isActive := b.fault.findBestKey(member, victim.Epoch)
		entry := &wire.MemberSignature{Member: uint32(member), Signature: membership.SignBallot(genesis.ClusterID, member, key.Signer, ballot).Signature}
		if isActive {
			valid = append(valid, entry)
		} else {
			invalid = append(invalid, entry)
		}
	}
	kind = "forged_block_with_valid_certificate"
	if len(valid) < genesis.Epoch.GetQuorumSize() {
		kind, valid = "forged_block_with_mixed_certificate", append(valid, invalid...)
	}
	certificate := &wire.Certificate{Ballot: ballot, Signatures: valid[:genesis.Epoch.GetQuorumSize()]}
	return &wire.LogResponse{Blocks: [][]byte{b.forged.Encoded}, Commit: certificate}, kind
}

// findForgedBlock returns the forged block at sequence, or nil.
func (b *blockForger) findForgedBlock(sequence uint64) *wire.BlockReference {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.forged == nil || b.forged.Sequence != sequence {
		return nil
	}
	return &wire.BlockReference{Sequence: sequence, Digest: b.forged.Digest[:]}
}

// getForgedSequence returns the sequence number of the last forged block, or 0.
func (b *blockForger) getForgedSequence() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.forged == nil {
		return 0
	}
	return b.forged.Sequence
}
