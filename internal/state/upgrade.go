package state

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// upgradeRecords precedes the first block of a rules revision. It repairs the records that only earlier ones could write.
func (e *executor) upgradeRecords() {
	previous := rules.Revision(e.head.RulesRevision)
	e.head.RulesRevision = uint32(max(previous, e.rules))
	// Replicas of v0.4.0 ignore the genesis record's version, so the committed first block overrides it.
	if e.head.Sequence == 1 || e.rules >= rules.SelectRevision(e.head.ProtocolVersion) {
		e.head.ProtocolVersion = 0
	}
	if previous < rules.Revision1 && e.rules >= rules.Revision1 {
		e.removeBlockedRecipients()
		e.removePrivilegedSigners()
		e.removeUnverifiableApprovals()
	}
	if previous < rules.Revision2 && e.rules >= rules.Revision2 {
		e.removeOversizedChanges()
		e.removeGrantsOfRemovedCompanies()
		e.registerSigners()
		e.removeUntracedSigners()
		e.markUnconfirmedWrappingKeys()
	}
	if previous < rules.Revision3 && e.rules >= rules.Revision3 {
		e.excludeRemovedOwners()
		e.startDataKeyCount()
		e.distrustUnknownOrigins()
	}
	if previous < rules.Revision4 && e.rules >= rules.Revision4 {
		e.saveRestoreGuard()
		e.head.GranteeIndexCursor = []byte{tableNamespace}
	}
	if previous < rules.Revision5 && e.rules >= rules.Revision5 {
		e.resetUnconfirmedCompanies()
	}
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

// removeUntracedSigners makes each signer under a CA of a first-release root send its chain again. Its record
// lacks the fingerprints of an untraced series.
func (e *executor) removeUntracedSigners() {
	e.scanRange([]byte{tableSigner}, []byte{tableSigner + 1}, func(key, value []byte) bool {
		var record wire.SignerRecord
		if e.decodeRecord(key, value, &record) && e.members.HasFirstReleaseRoot(e.members.FindMember(record.Company)) && len(record.Fingerprints) > 2 {
			e.deleteSigner(key[1:], &record)
		}
		return true
	})
}

// markUnconfirmedWrappingKeys marks each issuer key that was set after genesis. A restore, a return or a new root
// could reinstate a replaced key, which only its company knows. A removed company confirms its key once it returns.
func (e *executor) markUnconfirmedWrappingKeys() {
	for _, entry := range e.members.Members {
		if record := e.loadCompany(entry.Name); record.GetInvalidationCount() > record.GetRevocationCount() {
			record = record.CloneVT()
			record.IsIssuerKeyUnconfirmed, record.InvalidationSequence = true, e.head.Sequence
			e.saveAccessRecord(buildKey(tableCompany, entry.Name), record)
		}
	}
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

// classifyExpiry marks an expiry that has no kind. The original rules recorded none, and revision 1 only the default
// one. A default expiry is a setting added to a block's time, whose nanoseconds no client could have predicted.
func (r *recordReader) classifyExpiry(record *wire.KeyRecord, version *wire.VersionRecord) {
	metadata := version.GetMetadata()
	if !r.rules.Has(rules.ExplicitExpiry) || metadata.GetDeletionTimeNs() == 0 || metadata.HasDefaultExpiry || version.HasExplicitExpiry {
		return
	}
	expiresAtNs := metadata.DeletionTimeNs
	if metadata.IsDeleted {
		expiresAtNs = version.SuspendedExpiryNs
	}
	if expiresAtNs == 0 {
		return
	}
	isDefault := false
	for _, startNs := range []int64{metadata.CreatedAtNs, record.UpdatedAtNs} { // The latter after an undelete.
		lifetimeNs := expiresAtNs - startNs
		// A setting that has changed since is unknown, but was in all likelihood a number of seconds.
		isSetting := lifetimeNs == record.DeleteVersionAfterNs || lifetimeNs%int64(time.Second) == 0 && startNs%int64(time.Second) != 0
		isDefault = isDefault || lifetimeNs > 0 && isSetting
	}
	// A later change has overwritten the time of such an undelete. A client's time would rather be a whole second.
	if undeleteNs := expiresAtNs - record.DeleteVersionAfterNs; metadata.CreatedAtNs < undeleteNs && undeleteNs < min(record.UpdatedAtNs, expiresAtNs) {
		isDefault = isDefault || expiresAtNs%int64(time.Second) != 0 && r.mayHaveOriginalVersions()
	}
	isDefault = isDefault && record.PurgeTimeNs == 0
	if metadata.HasDefaultExpiry, version.HasExplicitExpiry = isDefault, !isDefault; isDefault {
		version.SuspendedExpiryNs = 0
	}
}

// mayHaveOriginalVersions is false in a cluster that a later release has founded.
func (r *recordReader) mayHaveOriginalVersions() bool {
	for member := range r.members.Members {
		if r.members.HasFirstReleaseRoot(member) {
			return true
		}
	}
	return false
}
