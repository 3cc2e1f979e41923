package state

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// GetMemberListSteps returns the steps that lead from the genesis member list to the given version.
func (m *Machine) GetMemberListSteps(version uint64) ([]*wire.MemberListStep, error) {
	return readLatest(m, func(state *stateView) ([]*wire.MemberListStep, error) {
		steps := make([]*wire.MemberListStep, version)
		for index := range steps {
			steps[index] = &wire.MemberListStep{}
			state.loadRequiredRecord(buildNumberedKey(tableListStep, "", uint64(index)+1), steps[index])
		}
		return steps, nil
	})
}

func (e *executor) saveMemberList() {
	e.writes.setValue(buildKey(tableMemberList, e.members.Digest[:]), e.members.Encoded)
}

// prepareStep is prepareChange for a new member list. entry is nil unless the step brings a root.
func (e *executor) prepareStep(record *wire.MembershipRecord, step *wire.MemberListStep, entry *wire.CompanyEntry) (applyStep func(), code wire.Code) {
	next, err := e.members.ApplyStep(step)
	if err != nil {
		return nil, wire.Code_CODE_INVALID
	}
	if code := e.checkSuccession(record, next); code != wire.Code_CODE_OK {
		return nil, code
	}
	var installEntry func()
	if entry != nil {
		if installEntry = e.prepareEntry(next, entry); installEntry == nil {
			return nil, wire.Code_CODE_INVALID
		}
		member := next.FindMember(entry.Member.Name)
		if e.rules.Has(rules.SingleReplacement) && !e.members.IsCandidate(member) &&
			next.FindConcurrentReplacement(member) != nil {
			return nil, wire.Code_CODE_CONFLICT
		}
	}
	keys := e.buildNextKeys(next)
	// A promoted candidate installs its keys in the same command, so a promotion never adds to the count.
	if len(step.Change) > 0 && countKeylessVoters(next, keys) > next.GetVoterFaultCount() {
		return nil, wire.Code_CODE_CONFLICT
	}
	return func() {
		previous := e.members
		e.members, e.keys, e.chains, e.hasAdmissionChanged = next, keys, next.NewChainCache(chainCacheSize), true
		e.invalidateAllAccess()
		e.saveMemberList()
		e.saveRecord(buildNumberedKey(tableListStep, "", next.Version), step)
		for member := range next.Members {
			e.updateCompany(record, previous, member)
		}
		if entry != nil {
			installEntry()
			e.admitCandidateReplica(next.FindMember(entry.Member.Name), true)
			e.extendReset(entry.Member.Name)
		}
	}, wire.Code_CODE_OK
}

// checkSuccession applies M11 to the step that leads to next.
func (e *executor) checkSuccession(record *wire.MembershipRecord, next *membership.MemberList) wire.Code {
	if !e.rules.Has(rules.ProtocolVersion3) {
		return wire.Code_CODE_OK
	}
	if err := e.members.CheckSuccessor(next); errors.Is(err, membership.ErrPendingCandidate) {
		return wire.Code_CODE_CONFLICT
	} else if err != nil {
		return wire.Code_CODE_INVALID
	}
	if e.members.RelaxesFaultBound(next) && e.canEarlierListMislead(record, next, nil) {
		return wire.Code_CODE_VOTERS_LAGGING
	}
	return wire.Code_CODE_OK
}

// mustKeepCountingAsFaulty reports whether member has had no key since it got a new root, and the holder of its
// previous root could mislead a lagging voter unless member goes on counting toward f (M11).
func (e *executor) mustKeepCountingAsFaulty(record *wire.MembershipRecord, member int) bool {
	if !e.rules.Has(rules.ProtocolVersion3) || !e.members.IsVoter(member) || membership.CanVote(e.keys[member]) {
		return false
	}
	return e.canEarlierListMislead(record, e.members, func(earlier *membership.MemberList) bool {
		return earlier.IsVoter(member) && earlier.IsVoterEnded(member, e.members)
	})
}

// canEarlierListMislead applies MemberList.CanMislead to each earlier list that isAffected selects, or to all.
func (e *executor) canEarlierListMislead(
	record *wire.MembershipRecord, later *membership.MemberList, isAffected func(*membership.MemberList) bool,
) bool {
	firstVersion := e.members.Version
	for _, member := range e.members.GetVoters() {
		firstVersion = min(firstVersion, record.Members[member].MemberListVersion)
	}
	return slices.ContainsFunc(e.members.EarlierDigests[firstVersion:], func(digest []byte) bool {
		encoded := e.getBytes(buildKey(tableMemberList, digest))
		if encoded == nil { // It is that of the cluster from before a restore.
			return false
		}
		earlier, err := membership.DecodeMemberList(encoded)
		if err != nil {
			e.setError(err)
			return true
		}
		hasLeft := func(member int) bool { return record.Members[member].MemberListVersion > earlier.Version }
		return (isAffected == nil || isAffected(earlier)) && earlier.CanMislead(later, hasLeft)
	})
}

// prepareEntry returns the function that installs a company's wrapping keys, or nil if they are not
// certified under its root in next or that root was replaced earlier.
func (e *executor) prepareEntry(next *membership.MemberList, entry *wire.CompanyEntry) (installEntry func()) {
	company := entry.Member.Name
	member := next.FindMember(company)
	issuerKey, issuer := e.verifyWrappingKey(next, member, entry.IssuerWrappingKey, pki.RoleIssuer)
	recoveryKey, recovery := e.verifyWrappingKey(next, member, entry.RecoveryWrappingKey, pki.RoleRecovery)
	root := next.GetRootFingerprint(member)
	if issuerKey == nil || recoveryKey == nil || e.getBytes(buildRevocationKey(company, replacedRoot, root[:])) != nil {
		return nil
	}
	if index := e.members.FindMember(company); index >= 0 && e.members.GetRootFingerprint(index) == root && e.rules.Has(rules.RemovalEndsGrants) {
		// The description of a company that returns may predate the replacement of its keys.
		record := e.loadCompany(company)
		selectKey := func(key *wire.WrappingKey, identity *membership.Identity, current *wire.WrappingKey) *wire.WrappingKey {
			if current != nil && (!canReplaceWrappingKey(key, identity, current) || e.hasRevokedFingerprint(company, identity.Fingerprints)) {
				return nil
			}
			return key
		}
		issuerKey, recoveryKey = selectKey(issuerKey, issuer, record.GetIssuerKey()), selectKey(recoveryKey, recovery, record.GetRecoveryKey())
		return func() { e.invalidateDataKeys(company, issuerKey, recoveryKey) }
	}
	return func() {
		// Whoever stole the previous root sees the proposal, and could otherwise defeat it by revoking its keys.
		for _, fingerprint := range []wire.Digest{root, issuer.Fingerprints[0], recovery.Fingerprints[0]} {
			if key := buildRevocationKey(company, revokedFingerprint, fingerprint[:]); e.getBytes(key) != nil {
				e.writes.deleteKey(key)
			}
		}
		e.invalidateDataKeys(company, issuerKey, recoveryKey) // Also drops the cache of those revocations.
	}
}

// buildNextKeys drops the keys of the members that next removes or gives another root.
func (e *executor) buildNextKeys(next *membership.MemberList) []*wire.MemberKeys {
	keys := slices.Clone(e.keys)
	for member, entry := range next.Members {
		switch {
		case member == len(keys):
			keys = append(keys, &wire.MemberKeys{})
		case next.IsRemoved(member) && !e.members.IsRemoved(member):
			keys[member] = &wire.MemberKeys{Generation: keys[member].Generation + 1}
		case !bytes.Equal(entry.RootCertificate, e.members.Members[member].RootCertificate):
			keys[member] = &wire.MemberKeys{Generation: keys[member].Generation + 1, IsSuspended: keys[member].IsSuspended}
		}
	}
	return keys
}

func countKeylessVoters(members *membership.MemberList, keys []*wire.MemberKeys) (keylessCount int) {
	for member, memberKeys := range keys {
		if members.IsVoter(member) && !membership.CanVote(memberKeys) {
			keylessCount++
		}
	}
	return keylessCount
}

// updateCompany brings a company's records in line with its entry in the new member list.
func (e *executor) updateCompany(record *wire.MembershipRecord, previous *membership.MemberList, member int) {
	company := e.getCompanyName(member)
	switch {
	case member >= previous.GetMemberCount():
		record.Members, record.RateLimitTimesNs = append(record.Members, &wire.MemberState{}), append(record.RateLimitTimesNs, 0)
		e.saveAccessRecord(buildKey(tableCompany, company), &wire.CompanyRecord{})
		e.saveNewNamespace(company+"/"+operation.DefaultNamespace, company)
	case e.members.IsRemoved(member) && !previous.IsRemoved(member):
		record.Members[member] = &wire.MemberState{}
		e.invalidateDataKeys(company, nil, nil)
		e.removeForeignGrants(member)
	default:
		// Every identity carries its root's fingerprint, so this covers logged signers and open sessions.
		if replaced := previous.GetRootFingerprint(member); replaced != e.members.GetRootFingerprint(member) {
			e.clearCutoffs(company)
			for _, kind := range []byte{revokedFingerprint, replacedRoot} {
				e.saveAccessRecord(buildRevocationKey(company, kind, replaced[:]), &wire.RevocationRecord{Sequence: e.head.Sequence})
			}
		}
	}
}

// removeForeignGrants takes a company out of every namespace of another company (S4).
func (e *executor) removeForeignGrants(member int) { e.removeGrantsBefore(member, math.MaxUint64) }

// removeGrantsBefore removes a company's grants in other companies' namespaces that were given before a block.
func (e *executor) removeGrantsBefore(member int, sequence uint64) {
	company, domainPrefix := e.getCompanyName(member), spiffeScheme+e.members.Members[member].TrustDomain+"/"
	isEnded := func(grant *wire.GrantRecord) bool {
		return grant.Sequence < sequence && strings.HasPrefix(grant.Grant.GetPrincipal(), domainPrefix)
	}
	var names []string
	e.scanRange([]byte{tableNamespace}, []byte{tableNamespace + 1}, func(key, value []byte) bool {
		var record wire.NamespaceRecord
		e.decodeRecord(key, value, &record)
		// A company whose grants are all blocked is no recipient.
		isAffected := !e.rules.Has(rules.RemovalEndsGrants) && slices.Contains(record.RecipientCompanies, company) || e.rules.Has(rules.RemovalEndsGrants) && slices.ContainsFunc(record.Grants, isEnded)
		if name := string(key[1:]); isAffected && !strings.HasPrefix(name, company+"/") {
			names = append(names, name)
		}
		return true
	})
	for _, name := range names {
		record := e.loadNamespace(name).CloneVT()
		if record == nil {
			return // A storage error, which fails the block.
		}
		record.Grants = slices.DeleteFunc(record.Grants, isEnded)
		if !e.rules.Has(rules.RemovalEndsGrants) || !e.shouldReceiveKeys(name, record, member) {
			record.RecipientCompanies = slices.DeleteFunc(record.RecipientCompanies, func(other string) bool { return other == company })
		}
		e.saveAccessChange(name, record, true, &wire.OperationResult{})
	}
}

// removeGrantsOfRemovedCompanies is part of the upgrade. Under revision 1, a removal skipped the grants of a blocked
// company. Only earlier member lists show the removal of one that has returned.
func (e *executor) removeGrantsOfRemovedCompanies() {
	removalSequences := make([]uint64, e.members.GetMemberCount())
	e.scanRange([]byte{tableMemberList}, []byte{tableMemberList + 1}, func(key, value []byte) bool {
		var list wire.MemberList
		e.decodeRecord(key, value, &list)
		for member, entry := range list.Members {
			removalSequences[member] = max(removalSequences[member], entry.RemovalSequence)
		}
		return true
	})
	for member, sequence := range removalSequences {
		if sequence != 0 {
			e.removeGrantsBefore(member, sequence)
		}
	}
}

// promoteCandidate makes a candidate that installs keys a voter. That changes q, so it counts as a decision.
func (e *executor) promoteCandidate(record *wire.MembershipRecord, member int) wire.Code {
	applyStep, code := e.prepareStep(record, &wire.MemberListStep{Sequence: e.head.Sequence, PromotedMember: uint32(member)}, nil)
	if code == wire.Code_CODE_OK {
		recordDecision(record)
		applyStep()
	}
	return code
}

// findExclusion returns a positive sequence number if identity is a client of a company that does not vote.
func (r *recordReader) findExclusion(identity *membership.Identity) uint64 {
	switch {
	case r.members.IsVoter(identity.Member) || !canHoldGrant(identity.Role) && identity.Role != pki.RoleIssuer:
		return 0
	case r.members.IsRemoved(identity.Member):
		return r.members.Members[identity.Member].RemovalSequence
	default:
		return 1
	}
}
