package backup

import (
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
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
func (d *diskState) compareApprovals(restore *membership.Restore, ownCompany string) (coverage diskCoverage) {
	if digest := restore.Plan.LockedBlockDigest; len(digest) == 0 || d.hasBlock(digest) {
		coverage.sequence = restore.Plan.Sequence
	}
	sequences := make([]uint64, len(restore.Approvals))
	for member, approval := range restore.Approvals {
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
	coverage.sequence = max(coverage.sequence, restore.Plan.Members.SelectConfirmedValue(sequences))
	return coverage
}

// removeSupersededWithdrawals drops what a later history may have undone. One approver's word counts only for its own
// namespaces and keys. No history undoes a revocation.
func (c diskCoverage) removeSupersededWithdrawals(body *wire.RestoreApprovalBody) {
	if c.isOutranked() {
		body.AccessWithdrawals, body.Suspensions, body.WrappingKeys = nil, nil, nil
	}
	body.AccessWithdrawals = slices.DeleteFunc(body.AccessWithdrawals, func(withdrawal *wire.KnownAccessWithdrawal) bool {
		owner, _, _ := strings.Cut(withdrawal.Namespace, "/")
		return slices.Contains(c.laterApprovers, owner)
	})
	body.WrappingKeys = slices.DeleteFunc(body.WrappingKeys, func(key *wire.KnownWrappingKey) bool { return slices.Contains(c.laterApprovers, key.Company) })
}
