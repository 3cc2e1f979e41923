package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// upgradeRecords precedes the first block of the current rules. It ends the access that only the original ones gave.
func (e *executor) upgradeRecords() {
	if e.hasOriginalRules || e.head.RulesRevision != 0 {
		return
	}
	e.head.RulesRevision = wire.BlockRulesRevision
	e.removeBlockedRecipients()
	e.removePrivilegedSigners()
	e.removeUnverifiableApprovals()
}

// removePrivilegedSigners makes each signer under a CA, other than a workload, send its chain again. Any CA could
// certify an operator, and a record does not show which one did.
func (e *executor) removePrivilegedSigners() {
	e.scanRange([]byte{tableSigner}, []byte{tableSigner + 1}, func(key, value []byte) bool {
		var record wire.SignerRecord
		if e.decodeRecord(key, value, &record) && pki.Role(record.Role) != pki.RoleWorkload && len(record.Fingerprints) > 2 {
			e.writes.deleteKey(key)
			e.signers.setIdentity(key[1:], nil)
		}
		return true
	})
}

// removeUnverifiableApprovals keeps such an approval out of a step, which no client could then follow (R7).
func (e *executor) removeUnverifiableApprovals() {
	shared := e.loadMembership()
	approvals := slices.DeleteFunc(slices.Clone(shared.GetApprovals()), func(approval *wire.ApprovalRecord) bool {
		_, err := e.members.VerifyApproval(e.epoch.ClusterID, approval.Approval.GetChange(), approval.Signed)
		return approval.Signed != nil && err != nil
	})
	if len(approvals) < len(shared.GetApprovals()) {
		record := shared.CloneVT()
		record.Approvals = approvals
		e.saveMembership(record)
	}
}
