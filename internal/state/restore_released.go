package state

import (
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// This file is frozen. It applies the plans of rules revisions 0 to 2, which must keep their first state digest.

// restoreReleasedTrust applies every withdrawal that any approver lists, and lifts each approver's suspension.
func (e *executor) restoreReleasedTrust(restore *membership.Restore, summary Summary) {
	if restore.Plan.KeepsWithdrawals() {
		e.clearProposedKeyRevocations(summary.Members, func(member int, role pki.Role) []*wire.WrappingKey {
			return listWrappingKeys(restore, member, role)
		})
	}
	// A false revocation of another company's latest wrapping key must not bring back the one that it replaced.
	e.restoreRevocations(restore, restore.Plan.KeepsWithdrawals())
	e.restoreMembers(restore, summary.Epoch)
	if restore.Plan.KeepsWithdrawals() {
		e.restoreRevocations(restore, false)
		e.restoreAccessWithdrawals(restore)
	}
}

func (e *executor) restoreRevocations(restore *membership.Restore, skipsOtherCompanies bool) {
	for _, approval := range restore.Approvals {
		for _, revocation := range approval.GetRevocations() {
			if skipsOtherCompanies && revocation.Company != approval.Company {
				continue
			}
			key := buildRevocationKey(revocation.Company, revokedID, revocation.Id)
			if revocation.Id == "" {
				key = buildRevocationKey(revocation.Company, revokedFingerprint, revocation.Fingerprint)
			}
			if e.getBytes(key) == nil {
				e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
				e.addUsage(revocation.Company, computeRecordBytes(string(key)), 0)
			}
		}
	}
}

// restoreMembers gives each approver its new keys. Any other member has none until it installs keys,
// and stays suspended if the source or an approver knows it to be.
func (e *executor) restoreMembers(restore *membership.Restore, previous *membership.Epoch) {
	record := e.loadMembership().CloneVT()
	if record == nil {
		return // A storage error.
	}
	recordDecision(record)
	for member, approval := range restore.Approvals {
		e.updateCompany(record, previous.MemberList, member)
		if approval != nil {
			e.keys[member], record.Members[member] = restore.Keys[member], &wire.MemberState{KeysInstalledAtNs: e.head.TimeNs}
			e.saveSigningKey(member, e.keys[member].ActiveKey, approval.Keys.ActiveKey)
			e.saveSigningKey(member, e.keys[member].StandbyKey, approval.Keys.StandbyKey)
		} else if e.members.IsVoter(member) {
			isSuspended := restore.Plan.KeepsWithdrawals() && restoreSuspensions(restore, e.getCompanyName(member), record.Members[member])
			e.keys[member] = &wire.MemberKeys{IsSuspended: isSuspended || previous.GetMemberKeys(member).IsSuspended}
		}
		company := e.loadCompany(e.getCompanyName(member))
		issuerKey := e.selectWrappingKey(restore, member, company.GetIssuerKey(), pki.RoleIssuer)
		recoveryKey := e.selectWrappingKey(restore, member, company.GetRecoveryKey(), pki.RoleRecovery)
		// The lost history may have made any data key stale (S4).
		e.invalidateDataKeys(e.getCompanyName(member), issuerKey, recoveryKey)
	}
	e.saveMembership(record)
}

// restoreSuspensions reports whether an approval lists a suspension of company.
func restoreSuspensions(restore *membership.Restore, company string, status *wire.MemberState) (isSuspended bool) {
	for _, approval := range restore.Approvals {
		for _, suspension := range approval.GetSuspensions() {
			if suspension.Company == company {
				status.IsSuspendedByOwner = status.IsSuspendedByOwner || suspension.IsByOwner
				status.IsSuspendedByApproval = status.IsSuspendedByApproval || !suspension.IsByOwner
				isSuspended = true
			}
		}
	}
	return isSuspended
}

// listWrappingKeys returns the member's unverified keys in the approvals, with its own approval's last.
func listWrappingKeys(restore *membership.Restore, member int, role pki.Role) (keys []*wire.WrappingKey) {
	isRecovery := role == pki.RoleRecovery
	for _, approval := range restore.Approvals {
		for _, known := range approval.GetWrappingKeys() {
			if restore.Plan.KeepsWithdrawals() && known.Company == restore.Plan.Members.Members[member].Name && known.IsRecovery == isRecovery {
				keys = append(keys, known.Key)
			}
		}
	}
	keys = append(keys, listOwnKey(restore, member, role)...)
	return slices.DeleteFunc(keys, func(key *wire.WrappingKey) bool { return key == nil })
}

// selectWrappingKey returns the latest key that the member's root has certified and that is not revoked,
// so no approver can make one up or bring back a replaced one. nil keeps current, the source's key.
func (e *executor) selectWrappingKey(restore *membership.Restore, member int, current *wire.WrappingKey, role pki.Role) (selected *wire.WrappingKey) {
	if current != nil {
		current, _ = e.verifyWrappingKey(e.members, member, current, role) // The date of a key under another root proves nothing.
	}
	for _, key := range listWrappingKeys(restore, member, role) {
		verified, identity := e.verifyWrappingKey(e.members, member, key, role)
		if verified == nil {
			continue
		}
		isAccepted := e.findRevocation(identity) == 0
		if restore.Plan.KeepsWithdrawals() { // Data keys are wrapped to a removed owner too.
			isAccepted = !e.hasRevokedFingerprint(e.getCompanyName(member), identity.Fingerprints) && canReplaceWrappingKey(verified, identity, current)
		}
		if isAccepted {
			selected, current = verified, verified
		}
	}
	return selected
}

// restoreAccessWithdrawals saves each namespace once, in the order of their names.
func (e *executor) restoreAccessWithdrawals(restore *membership.Restore) {
	withdrawals := map[string][]*wire.KnownAccessWithdrawal{}
	for _, approval := range restore.Approvals {
		for _, withdrawal := range approval.GetAccessWithdrawals() {
			withdrawals[withdrawal.Namespace] = append(withdrawals[withdrawal.Namespace], withdrawal)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(withdrawals)) {
		record := e.loadNamespace(name).CloneVT()
		if record == nil {
			continue
		}
		for _, withdrawal := range withdrawals[name] {
			if e.findPrincipalMember(withdrawal.Principal) >= 0 {
				withdrawAccess(record, withdrawal)
			}
		}
		record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(company string) bool {
			return !e.shouldReceiveKeys(name, record, e.members.FindMember(company))
		})
		e.saveAccessChange(name, record, true, &wire.OperationResult{})
	}
}

func withdrawAccess(record *wire.NamespaceRecord, withdrawal *wire.KnownAccessWithdrawal) {
	if withdrawal.IsBlock {
		blockPrincipal(record, withdrawal.Principal)
		return
	}
	limit := &wire.Grant{CanRead: withdrawal.CanRead, CanWrite: withdrawal.CanWrite, CanPut: withdrawal.CanPut}
	limitGrant(record, withdrawal.Principal, getPermissions(limit))
}
