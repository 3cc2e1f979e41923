package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ApplyRestore turns the checkpoint that the restore plan of genesis names into the restored cluster's
// first checkpoint (C5). That checkpoint acts as the barrier that ends epoch 0, so a replica with an
// empty disk obtains it, or a later one, like any other snapshot.
func ApplyRestore(store mvcc.Store, genesis *membership.Genesis) error {
	database, err := mvcc.Open(store)
	if err != nil {
		return err
	}
	defer database.Close()
	restore, floor := genesis.Restore, genesis.Restore.GetNumberFloor()
	source := database.OpenDurableSnapshot()
	defer source.Release()
	summary, err := ReadSummary(source)
	if err != nil {
		return err
	}
	actual, expected := source.Digest, restore.Plan.StateDigest
	if len(restore.Plan.LockedBlockDigest) > 0 {
		actual, expected = summary.BlockDigest, restore.Plan.LockedBlockDigest
	}
	if !bytes.Equal(actual[:], expected) {
		return fmt.Errorf("%w: the state or its last block has digest %s, expected %x", membership.ErrInvalidRestore, actual, expected)
	}
	e := (&Machine{database: database, genesis: genesis}).newExecutor(genesis.Epoch, nil, nil, nil)
	e.head, e.rules = e.loadHead(), max(e.rules, restore.Plan.GetRules())
	e.head.ClusterId, e.head.BlockDigest = genesis.ClusterID[:], genesis.ClusterID[:]
	if restore.Plan.KeepsWithdrawals() {
		e.skipForwardLeap(restore.Plan.TimeNs - e.head.TimeNs)
	}
	e.head.Sequence, e.head.ChangeLogHorizon, e.head.TimeNs = floor, floor-1, max(e.head.TimeNs, restore.Plan.TimeNs)
	e.head.BlockEpoch, e.head.NextEpoch, e.head.BlocksSinceCheckpoint, e.head.BytesSinceCheckpoint = 1, 1, 0, 0
	// These records are signed under the previous cluster ID, or chained from it.
	tables := []byte{tableAudit, tableEpoch, tableListStep, tableMemberList}
	if restore.Plan.KeepsWithdrawals() {
		e.restoreAuditChains()
		if tables = tables[1:]; !rules.Revision(e.head.RulesRevision).Has(rules.RemovalEndsGrants) {
			e.removeGrantsOfRemovedCompanies() // The upgrade would find no earlier member list.
		}
	}
	for _, table := range tables {
		e.scanRange([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
			e.writes.deleteKey(key)
			return true
		})
	}
	if restore.Plan.KeepsWithdrawals() {
		e.clearProposedKeyRevocations(restore, summary.Members)
	}
	// A false revocation of another company's latest wrapping key must not bring back the one that it replaced.
	e.restoreRevocations(restore, restore.Plan.KeepsWithdrawals())
	e.restoreMembers(restore, summary.Epoch)
	if restore.Plan.KeepsWithdrawals() {
		e.restoreRevocations(restore, false)
		e.restoreAccessWithdrawals(restore)
	}
	epoch, err := genesis.Epoch.BuildNext(floor, genesis.ClusterID, e.members, e.keys)
	if err != nil {
		return err
	}
	e.writes.setValue(buildEpochKey(0), genesis.Epoch.Encoded)
	e.writes.setValue(buildEpochKey(1), epoch.Encoded)
	e.saveMemberList()
	e.saveAccounts()
	e.saveRecord(buildHeadKey(), e.head)
	if e.err != nil {
		return e.err
	}
	e.writes.batch.Commit(floor, e.head.TimeNs)
	restored, err := database.Freeze().Persist()
	if err == nil {
		restored.Release()
	}
	return err
}

// restoreAuditChains keeps the anchors, against which exports verify. Each chain continues from a new
// anchor above the floor, so that no index of the lost history is reused.
func (e *executor) restoreAuditChains() {
	for _, member := range e.members.Members {
		digest := audit.ComputeInitialDigest(e.head.ClusterId, member.Name)
		chain := &auditChain{lastIndex: (e.head.Sequence/audit.AnchorInterval + 1) * audit.AnchorInterval, digest: digest}
		for _, key := range [][]byte{buildKey(tableAudit, member.Name), buildNumberedKey(tableAudit, member.Name, chain.lastIndex), buildRestoreAnchorKey(member.Name)} {
			e.saveAuditAnchor(key, chain)
		}
	}
}

// buildRestoreAnchorKey names a copy of the last restore's anchor. No other anchor is stored at index 0.
func buildRestoreAnchorKey(company string) []byte { return buildNumberedKey(tableAudit, company, 0) }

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

// clearProposedKeyRevocations does what the decision on a new root did in the lost history (prepareEntry).
func (e *executor) clearProposedKeyRevocations(restore *membership.Restore, previous *membership.MemberList) {
	for member := range previous.Members {
		root := e.members.GetRootFingerprint(member)
		if root == previous.GetRootFingerprint(member) {
			continue
		}
		fingerprints := []wire.Digest{root}
		for _, role := range []pki.Role{pki.RoleIssuer, pki.RoleRecovery} {
			for _, key := range listWrappingKeys(restore, member, role) {
				if verified, identity := e.verifyWrappingKey(e.members, member, key, role); verified != nil {
					fingerprints = append(fingerprints, identity.Fingerprints[0])
				}
			}
		}
		for _, fingerprint := range fingerprints {
			if key := buildRevocationKey(e.getCompanyName(member), revokedFingerprint, fingerprint[:]); e.getBytes(key) != nil {
				e.writes.deleteKey(key)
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
	own := restore.Approvals[member].GetKeys().GetIssuerWrappingKey()
	if isRecovery {
		own = restore.Approvals[member].GetKeys().GetRecoveryWrappingKey()
	}
	return slices.DeleteFunc(append(keys, own), func(key *wire.WrappingKey) bool { return key == nil })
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
	principal := withdrawal.Principal
	if !withdrawal.IsBlock {
		if index, isFound := findGrant(record, principal); isFound {
			limit := &wire.Grant{CanRead: withdrawal.CanRead, CanWrite: withdrawal.CanWrite, CanPut: withdrawal.CanPut}
			remaining := getPermissions(record.Grants[index].Grant) & getPermissions(limit)
			record.Grants[index].Grant = &wire.Grant{
				Principal: principal, CanRead: remaining&permissionRead != 0, CanWrite: remaining&permissionWrite != 0, CanPut: remaining&^permissionRead == permissionPut,
			}
			if remaining == 0 {
				record.Grants = slices.Delete(record.Grants, index, index+1)
			}
		}
		return
	}
	switch index, isBlocked := slices.BinarySearch(record.BlockedPrincipals, principal); {
	case isBlocked:
	case len(record.BlockedPrincipals) < wire.MaxPrincipalCount:
		record.BlockedPrincipals = slices.Insert(record.BlockedPrincipals, index, principal)
	default: // The lost history made room. Without these grants the principal has no access either.
		record.Grants = slices.DeleteFunc(record.Grants, func(grant *wire.GrantRecord) bool {
			return strings.HasPrefix(grant.Grant.GetPrincipal(), principal) || strings.HasPrefix(principal, grant.Grant.GetPrincipal())
		})
	}
}
