package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Except for restoreReplicas and the functions on a scope's record, this file is frozen. It applies the plans and the
// confirmations of rules revisions 3 and 4, which must keep their state digests.

var (
	cutoffRoles = map[wire.TrustKind]pki.Role{
		wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF: pki.RoleWorkload,
		wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF: pki.RoleOperator,
	}
	wrappingKeyRoles = map[wire.TrustKind]pki.Role{
		wire.TrustKind_TRUST_KIND_ISSUER_KEY:   pki.RoleIssuer,
		wire.TrustKind_TRUST_KIND_RECOVERY_KEY: pki.RoleRecovery,
	}
)

// restoreTrust applies the merged statements of the approvals to the source, whose last epoch is previous.
func (e *executor) restoreTrust(approved *membership.Restore, previous *membership.Epoch) {
	statements := restore.ListStatements(approved)
	outcome := restore.MergeStatements(e.members, e.listSuspensions(), statements)
	e.restoreReplicas(approved, previous, outcome.Applied)
	// A revocation by its owner excludes a wrapping key. A hold does not, or it would bring back a replaced key.
	listKeys := func(member int, role pki.Role) []*wire.WrappingKey {
		return append(listStatedKeys(outcome, e.getCompanyName(member), role), listOwnKey(approved, member, role)...)
	}
	e.clearProposedKeyRevocations(previous.MemberList, listKeys)
	for _, change := range outcome.Applied {
		if key := buildChangeRevocationKey(change); key != nil && e.getBytes(key) == nil {
			e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
		}
	}
	restoredAtS := restore.ComputeRestoreTime(e.members, statements)
	returns := restore.FindReturns(previous.MemberList, approved.Plan.Members)
	for member, entry := range e.members.Members {
		initial := &wire.RestoredTrust{
			RestoredAtS: restoredAtS, ClockSkewS: e.parameters.MaxClockSkewNs/int64(time.Second) + 1,
		}
		hasKeys := e.installLatestKeys(member, listKeys(member, pki.RoleIssuer), listKeys(member, pki.RoleRecovery))
		// A company that has stayed removed since the source has withdrawn nothing, and cannot confirm.
		if previous.IsRemoved(member) && entry.EqualVT(previous.Members[member]) {
			if e.rules.Has(rules.RemovedOwnerHolds) {
				e.holdReturnedGrants(entry.Name, outcome.Holds, returns, initial)
			}
			continue
		}
		initial.IsConfirmed = hasKeys && statements[member].GetIsConfirmation()
		initial.IsApprover, initial.WasVoter = statements[member] != nil, e.members.IsVoter(member)
		e.updateCompanyRecord(entry.Name, func(record *wire.CompanyRecord) { record.RestoredTrust = initial })
		e.applyCompanyOutcome(entry.Name, outcome)
		e.admitCandidateReplica(member, false)
	}
	e.deleteSigners()
}

// holdReturnedGrants stores the holds of a removed owner on the grants of the members in returns. It ignores the other
// holds, because that owner cannot clear a false one. An owner without a record of an earlier restore gets initial,
// with which it can clear them after its return.
func (e *executor) holdReturnedGrants(
	owner string, holds []*wire.Hold, returns map[int]wire.TrustBasis, initial *wire.RestoredTrust,
) {
	holds = slices.DeleteFunc(slices.Clone(holds), func(hold *wire.Hold) bool {
		_, hasReturned := returns[e.findPrincipalMember(hold.Change.Principal)]
		return hold.Change.Kind != wire.TrustKind_TRUST_KIND_GRANT_LIMIT || !hasReturned
	})
	namespaces := e.updateHolds(owner, restore.Outcome{Holds: holds})
	if len(namespaces) > 0 && e.loadCompany(owner).GetRestoredTrust() == nil {
		initial.IsConfirmed, initial.IsUnchanged, initial.ChangeSequence = true, true, e.head.Sequence
		e.updateCompanyRecord(owner, func(record *wire.CompanyRecord) { record.RestoredTrust = initial })
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(namespaces))) {
		e.restoreNamespace(name, nil)
	}
}

// restoreReplicas applies the plan's member list and the suspensions in changes. Each approver that is not suspended
// gets its new keys, and any other member has none until it installs keys.
func (e *executor) restoreReplicas(
	approved *membership.Restore, previous *membership.Epoch, changes []*wire.TrustChange,
) {
	record := e.loadMembership().CloneVT()
	if record == nil {
		return // A storage error.
	}
	recordDecision(record)
	var suspendedApprovers []string
	for member, approval := range approved.Approvals {
		e.updateCompany(record, previous.MemberList, member)
		if !e.members.IsVoter(member) {
			continue
		}
		hasChange := func(kind wire.TrustKind) bool {
			return slices.ContainsFunc(changes, func(change *wire.TrustChange) bool {
				return change.Kind == kind && change.Company == e.getCompanyName(member)
			})
		}
		status := &wire.MemberState{
			IsSuspendedByOwner:    hasChange(wire.TrustKind_TRUST_KIND_OWN_SUSPENSION),
			IsSuspendedByApproval: hasChange(wire.TrustKind_TRUST_KIND_SUSPENSION),
		}
		record.Members[member] = status
		e.keys[member] = &wire.MemberKeys{IsSuspended: status.IsSuspendedByOwner || status.IsSuspendedByApproval}
		if approval != nil && status.IsSuspendedByApproval {
			suspendedApprovers = append(suspendedApprovers, approval.Company)
		} else if approval != nil {
			e.keys[member], status.KeysInstalledAtNs = approved.Keys[member], e.head.TimeNs
			e.saveSigningKey(member, e.keys[member].ActiveKey, approval.Keys.ActiveKey)
			e.saveSigningKey(member, e.keys[member].StandbyKey, approval.Keys.StandbyKey)
		}
	}
	e.saveMembership(record)
	if count := e.members.GetVoterCount() - countKeylessVoters(e.members, e.keys); count < e.members.GetQuorumSize() {
		e.setError(fmt.Errorf("%w: only %d approvers could vote, quorum %d, because of the suspension of %s: "+
			"add an approval, or have %d other approvers pass --lift", membership.ErrInvalidRestore,
			count, e.members.GetQuorumSize(), strings.Join(suspendedApprovers, ", "), e.members.GetFaultCount()+1))
	}
}

// buildChangeRevocationKey returns nil unless change revokes an ID or a certificate.
func buildChangeRevocationKey(change *wire.TrustChange) []byte {
	switch change.Kind {
	case wire.TrustKind_TRUST_KIND_REVOKED_ID:
		return buildRevocationKey(change.Company, revokedID, change.Principal)
	case wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE:
		return buildRevocationKey(change.Company, revokedFingerprint, change.Fingerprint)
	default:
		return nil
	}
}

func listStatedKeys(outcome restore.Outcome, company string, role pki.Role) (keys []*wire.WrappingKey) {
	for _, change := range outcome.Applied {
		if change.Company == company && wrappingKeyRoles[change.Kind] == role {
			keys = append(keys, change.Key)
		}
	}
	return keys
}

// installLatestKeys makes every data key of the member stale, and gives it the latest of its present wrapping keys and
// these. hasKeys is false if its root certifies no key of a role.
func (e *executor) installLatestKeys(member int, issuerKeys, recoveryKeys []*wire.WrappingKey) (hasKeys bool) {
	record := e.loadCompany(e.getCompanyName(member))
	issuerKey := e.selectLatestKey(member, record.GetIssuerKey(), issuerKeys, pki.RoleIssuer)
	recoveryKey := e.selectLatestKey(member, record.GetRecoveryKey(), recoveryKeys, pki.RoleRecovery)
	e.invalidateDataKeys(e.getCompanyName(member), issuerKey, recoveryKey)
	return issuerKey != nil && recoveryKey != nil
}

// selectLatestKey returns the latest key that the member's root has certified and that is not revoked, or nil. So
// nobody can make a key up, or bring back a replaced one.
func (e *executor) selectLatestKey(
	member int, latest *wire.WrappingKey, keys []*wire.WrappingKey, role pki.Role,
) *wire.WrappingKey {
	if latest != nil {
		latest, _ = e.verifyWrappingKey(e.members, member, latest, role) // A date under another root proves nothing.
	}
	for _, key := range keys {
		verified, identity := e.verifyWrappingKey(e.members, member, key, role)
		if verified != nil && canReplaceWrappingKey(verified, identity, latest) &&
			!e.hasRevokedFingerprint(e.getCompanyName(member), identity.Fingerprints) {
			latest = verified
		}
	}
	return latest
}

// applyCompanyOutcome applies a company's part of outcome, except its revoked IDs and certificates, wrapping keys and
// suspensions.
func (e *executor) applyCompanyOutcome(company string, outcome restore.Outcome) {
	trust := e.loadCompany(company).GetRestoredTrust().CloneVT()
	if trust == nil {
		return // A storage error.
	}
	namespaces := e.updateHolds(company, outcome)
	withdrawals := map[string][]*wire.TrustChange{}
	for _, change := range outcome.Applied {
		switch {
		case change.Company != company:
		case change.Kind == wire.TrustKind_TRUST_KIND_AUTHORITY && !hasAuthority(trust, change.Fingerprint):
			trust.Authorities = append(trust.Authorities, change.Fingerprint)
		case change.BeforeS != 0:
			e.raiseCutoff(company, cutoffRoles[change.Kind], min(change.BeforeS, trust.RestoredAtS))
		case restore.IsAccessWithdrawal(change):
			namespaces = append(namespaces, change.Namespace)
			withdrawals[change.Namespace] = append(withdrawals[change.Namespace], change)
		}
	}
	trust.ChangeSequence = e.head.Sequence
	// No hold covers a certificate that is first issued after the restore.
	latestS := trust.RestoredAtS
	trust.HeldWorkloadsBeforeS = min(e.findHeldCutoff(company, wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF), latestS)
	trust.HeldOperatorsBeforeS = min(e.findHeldCutoff(company, wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF), latestS)
	e.updateCompanyRecord(company, func(record *wire.CompanyRecord) { record.RestoredTrust = trust })
	slices.Sort(namespaces)
	for _, name := range slices.Compact(namespaces) {
		e.restoreNamespace(name, withdrawals[name])
	}
}

func hasAuthority(trust *wire.RestoredTrust, fingerprint []byte) bool {
	return slices.ContainsFunc(trust.Authorities, func(named []byte) bool { return bytes.Equal(named, fingerprint) })
}

// restoreNamespace applies withdrawals and the stored holds to a namespace, if it exists.
func (e *executor) restoreNamespace(name string, withdrawals []*wire.TrustChange) {
	record := e.loadNamespace(name).CloneVT()
	if record == nil {
		return
	}
	for _, change := range withdrawals {
		if change.Kind == wire.TrustKind_TRUST_KIND_GRANT_LIMIT {
			limitGrant(record, change.Principal, permission(change.Permissions))
		} else if e.findPrincipalMember(change.Principal) >= 0 {
			blockPrincipal(record, change.Principal)
		}
	}
	e.applyHolds(name, record)
	for member := range e.members.Members {
		e.updateRecipient(name, record, member, nil)
	}
	record.UnblockSequence = e.head.Sequence // A hold may have ended.
	e.saveAccessChange(name, record, true, &wire.OperationResult{})
}

// limitGrant takes every permission but kept from the principal's grant, if it has one.
func limitGrant(record *wire.NamespaceRecord, principal string, kept permission) {
	index, isFound := findGrant(record, principal)
	if !isFound {
		return
	}
	remaining := getPermissions(record.Grants[index].Grant) & kept
	record.Grants[index].Grant = copyGrant(record.Grants[index].Grant, remaining)
	if remaining == 0 {
		record.Grants = slices.Delete(record.Grants, index, index+1)
	}
}

// copyGrant returns the stored form of grant with other permissions.
func copyGrant(grant *wire.Grant, permissions permission) *wire.Grant {
	return &wire.Grant{
		Principal: grant.GetPrincipal(), ExpiresAtNs: grant.GetExpiresAtNs(),
		CanRead: permissions&permissionRead != 0, CanWrite: permissions&permissionWrite != 0,
		CanPut: permissions&(permissionWrite|permissionPut) == permissionPut, Permissions: uint32(permissions &^ permissionAny),
	}
}

func blockPrincipal(record *wire.NamespaceRecord, principal string) {
	switch index, isBlocked := slices.BinarySearch(record.BlockedPrincipals, principal); {
	case isBlocked:
	case len(record.BlockedPrincipals) < wire.MaxPrincipalCount:
		record.BlockedPrincipals = slices.Insert(record.BlockedPrincipals, index, principal)
	default: // The lost history made room. Without these grants the principal has no access either.
		record.Grants = slices.DeleteFunc(record.Grants, func(grant *wire.GrantRecord) bool {
			granted := grant.Grant.GetPrincipal()
			return strings.HasPrefix(granted, principal) || strings.HasPrefix(principal, granted)
		})
	}
}
