package state

import (
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A restore returns data and no access (C5). The lost history may have withdrawn any grant, certificate or wrapping
// key, and nobody can prove which. So every grant ends, only what a root signs afterward is admitted, and a company
// receives no wrap until it has published its wrapping keys again. Any other record that gives access must end here
// too.

// resetAccess applies a restore from protocol version 3 on to the source, whose last epoch is previous.
func (e *executor) resetAccess(approved *membership.Restore, previous *membership.Epoch) {
	statements := restore.ListStatements(approved)
	e.restoreReplicas(approved, previous, restore.MergeStatements(e.members, e.listSuspensions(), statements).Applied)
	e.clearProposedKeyRevocations(previous.MemberList, func(member int, role pki.Role) []*wire.WrappingKey {
		return listOwnKey(approved, member, role)
	})
	for member, entry := range e.members.Members {
		trust := &wire.RestoredTrust{
			IsReset: true, IsApprover: statements[member] != nil, ChangeSequence: e.head.Sequence,
			RestoredAtS: restore.ComputeResetTime(approved, member),
			ClockSkewS:  e.parameters.MaxClockSkewNs/int64(time.Second) + 1,
			WasVoter:    true, // A candidate's replica gets no earlier CA either.
		}
		e.updateCompanyRecord(entry.Name, func(record *wire.CompanyRecord) { record.RestoredTrust = trust })
		e.invalidateDataKeys(entry.Name, nil, nil)
	}
	e.resetScopes()
	e.deleteSigners()
}

// resetUnconfirmedCompanies is part of the upgrade to protocol version 3, which has no confirmations. A company that
// has not confirmed an earlier release's restore continues as after a present one. Its running servers stay admitted,
// because the quorum may need them.
func (e *executor) resetUnconfirmedCompanies() {
	if e.versionFloor == 0 { // Only a restored cluster has a floor.
		return
	}
	for member, entry := range e.members.Members {
		if trust := e.loadCompany(entry.Name).GetRestoredTrust(); isUnconfirmed(trust) && !trust.IsReset {
			e.updateCompanyRecord(entry.Name, func(record *wire.CompanyRecord) {
				trust := record.RestoredTrust
				trust.IsReset, trust.ChangeSequence = true, e.head.Sequence
				trust.WasVoter = trust.WasVoter || !e.members.IsVoter(member)
			})
		}
	}
	e.resetScopes()
}

// resetScopes removes the grants of every unconfirmed company. It turns each hold on a scope, which no root can clear
// any more, into the block or the narrower grant that it stood for.
func (e *executor) resetScopes() {
	var names []string
	scanRecords(&e.recordReader, tableNamespace, func(name string, record *wire.NamespaceRecord) {
		if e.hasEndedAccess(name, record) {
			names = append(names, name)
		}
	})
	for _, name := range names {
		e.resetScope(name)
	}
	scanRecords(&e.recordReader, tableHold, func(key string, hold *wire.Hold) {
		if restore.IsAccessWithdrawal(hold.Change) {
			e.writes.deleteKey(buildKey(tableHold, key))
		}
	})
}

// hasEndedAccess reports whether resetScope changes the record of the scope name.
func (e *executor) hasEndedAccess(name string, record *wire.NamespaceRecord) bool {
	isReset := isUnconfirmed(e.loadCompany(audit.GetOwner(name)).GetRestoredTrust())
	for _, grant := range record.Grants {
		if isReset || grant.HeldPermissions != 0 {
			return true
		}
	}
	return len(record.HeldPrincipals) > 0
}

func (e *executor) resetScope(name string) {
	record := e.loadNamespace(name).CloneVT()
	if record == nil {
		return // A storage error.
	}
	if record.AreAllGrantsHeld || isUnconfirmed(e.loadCompany(audit.GetOwner(name)).GetRestoredTrust()) {
		record.Grants = nil
	}
	for _, grant := range slices.Clone(record.Grants) {
		held := permission(grant.HeldPermissions)
		grant.HeldPermissions = 0
		limitGrant(record, grant.Grant.GetPrincipal(), ^held)
	}
	for _, principal := range record.HeldPrincipals {
		blockPrincipal(record, principal)
	}
	record.HeldPrincipals, record.AreAllGrantsHeld = nil, false
	record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(company string) bool {
		return !e.shouldReceiveKeys(name, record, e.members.FindMember(company))
	})
	e.saveAccessChange(name, record, true, &wire.OperationResult{})
}

// deleteSigners makes each signer send its chain again, because its record does not say which CA has certified it.
func (e *executor) deleteSigners() {
	e.scanRange([]byte{tableSigner}, []byte{tableSigner + 1}, func(key, value []byte) bool {
		if record := (&wire.SignerRecord{}); !isRestoreGuard(key) && e.decodeRecord(key, value, record) {
			e.writes.deleteKey(key)
			e.addSignerUsage(record.Company, -int64(computeRecordBytes(record.Id)))
		}
		return true
	})
}

// extendReset excludes the earlier certificates of a company that the restore did not know, because it may have been a
// member in the lost history. q companies have just approved its wrapping keys, so it need not publish them.
func (e *executor) extendReset(company string) {
	if e.versionFloor == 0 || e.loadCompany(company).GetRestoredTrust() != nil {
		return
	}
	var earliest *wire.RestoredTrust // An approver can postpone only its own time.
	for _, entry := range e.members.Members {
		trust := e.loadCompany(entry.Name).GetRestoredTrust()
		if trust.GetIsReset() && (earliest == nil || trust.RestoredAtS < earliest.RestoredAtS) {
			earliest = trust
		}
	}
	if earliest != nil {
		e.updateCompanyRecord(company, func(record *wire.CompanyRecord) {
			record.RestoredTrust = &wire.RestoredTrust{
				IsReset: true, IsConfirmed: true, ChangeSequence: e.head.Sequence,
				RestoredAtS: earliest.RestoredAtS, ClockSkewS: earliest.ClockSkewS,
			}
		})
	}
}

// isWorkloadBeforePublication reports whether subject is a workload whose company has yet to publish its
// wrapping keys after a restore. A JWT outlives the restore, and another company may already have
// granted to a prefix, so no workload logs in until its company could repeat the revocations of the lost history.
func (r *recordReader) isWorkloadBeforePublication(subject *membership.Identity) bool {
	return subject.Role == pki.RoleWorkload && r.awaitsPublication(subject.Member)
}

// awaitsPublication reports whether member has not published its wrapping keys since a restore has reset its access.
func (r *recordReader) awaitsPublication(member int) bool {
	trust := r.loadCompany(r.getCompanyName(member)).GetRestoredTrust()
	return trust.GetIsReset() && !trust.IsConfirmed
}

// completeReset lets the signer's company receive wraps again. It follows the publication of both wrapping keys, of
// which admission has shown that the root has signed the issuer's after the restore.
func (e *executor) completeReset() {
	if e.awaitsPublication(e.signer.Member) {
		e.updateSignerCompany(func(record *wire.CompanyRecord) {
			record.RestoredTrust.IsConfirmed, record.RestoredTrust.ChangeSequence = true, e.head.Sequence
		})
		e.recordAdmissionChange()
	}
}
