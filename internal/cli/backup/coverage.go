package backup

import (
	"math"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// outrankedSequence is the coverage by a history that is later than the disk's.
const outrankedSequence = math.MaxUint64

// diskCoverage says how much of a disk's history the source and the approvals hold.
type diskCoverage struct {
	// sequence is the last block that the source, the own approval or f+1 approvals hold, so no liar can raise it.
	sequence uint64
	// laterApprovers state a later history than the disk's.
	laterApprovers []string
}

func (c diskCoverage) isOutranked() bool { return c.sequence == outrankedSequence }

// compareApprovals counts a history that ends in locked blocks only if it is later than the disk's, or the disk holds them.
func (d *diskState) compareApprovals(approved *membership.Restore, ownCompany string) (coverage diskCoverage) {
	if digest := approved.Plan.LockedBlockDigest; len(digest) == 0 || d.hasBlock(digest) {
		coverage.sequence = approved.Plan.Sequence
	}
	sequences := make([]uint64, len(approved.Approvals))
	for member, approval := range approved.Approvals {
		known := decodeDigests(approval.GetHistory())
		if known == nil {
			continue
		}
		if d.history.isOutrankedBy(known) {
			sequences[member], coverage.laterApprovers = outrankedSequence, append(coverage.laterApprovers, approval.Company)
		} else if _, digest := known.getLastBlock(); len(known.lockedBlocks) == 0 || d.hasBlock(digest[:]) {
			sequences[member] = known.getLastSequence()
		}
		if approval.Company == ownCompany {
			coverage.sequence = max(coverage.sequence, sequences[member])
		}
	}
	coverage.sequence = max(coverage.sequence, approved.Plan.Members.SelectConfirmedValue(sequences))
	return coverage
}

// isSuperseded reports whether a later history may have undone change. One approver's word counts only for its own
// namespaces and keys. No history undoes a revocation.
func (c diskCoverage) isSuperseded(change *wire.TrustChange) bool {
	isOwnerLater := !restore.IsSuspension(change) && slices.Contains(c.laterApprovers, change.Company)
	return !restore.IsRevocation(change) && (c.isOutranked() || isOwnerLater)
}
