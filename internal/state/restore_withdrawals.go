package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state/mvcc"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ListRevocations returns the revocations in source, in a canonical order.
func ListRevocations(source mvcc.Reader) ([]*wire.KnownRevocation, error) {
	return listRevocations(source, func(*wire.RevocationRecord) bool { return true })
}

// ListLaterRevocations returns the revocations that ListWithdrawals would return for known's own state at sequence.
func ListLaterRevocations(known mvcc.Reader, sequence uint64, members *membership.MemberList) ([]*wire.KnownRevocation, error) {
	summary, err := ReadSummary(known)
	if err != nil {
		return nil, err
	}
	revocations, err := listRevocations(known, func(record *wire.RevocationRecord) bool { return record.Sequence > sequence })
	return removeVoidRevocations(revocations, summary.Members, members), err
}

// MayHaveLaterWithdrawals is false only if ListWithdrawals would return nothing but revocations for known's own state at sequence,
// and wrapping keys for which isListed holds.
func MayHaveLaterWithdrawals(known mvcc.Reader, sequence uint64, isListed func(*wire.WrappingKey) bool) (isPossible bool, err error) {
	records, members := &recordReader{rules: rules.Current, source: known}, &wire.MembershipRecord{}
	isPossible = records.loadRequiredRecord(buildMembershipKey(), members) && members.ChangeSequence > sequence &&
		slices.ContainsFunc(members.Members, func(status *wire.MemberState) bool { return status.IsSuspendedByOwner || status.IsSuspendedByApproval })
	records.scanRange([]byte{tableNamespace}, []byte{tableNamespace + 1}, func(key, value []byte) bool {
		record := &wire.NamespaceRecord{}
		isPossible = isPossible || records.decodeRecord(key, value, record) && record.WithdrawalSequence > sequence
		return !isPossible
	})
	records.scanRange([]byte{tableCompany}, []byte{tableCompany + 1}, func(key, value []byte) bool {
		record := &wire.CompanyRecord{}
		isPossible = isPossible || records.decodeRecord(key, value, record) && record.InvalidationSequence > sequence && record.InvalidationCount > record.RevocationCount &&
			(!isListed(record.IssuerKey) || !isListed(record.RecoveryKey))
		return !isPossible
	})
	return isPossible, records.err
}

// RemoveReplacedRoots drops the revocations that a decision on a new root has written to known.
func RemoveReplacedRoots(known mvcc.Reader, revocations []*wire.KnownRevocation) ([]*wire.KnownRevocation, error) {
	records := &recordReader{rules: rules.Current, source: known}
	revocations = slices.DeleteFunc(revocations, func(revocation *wire.KnownRevocation) bool {
		return records.getBytes(buildRevocationKey(revocation.Company, replacedRoot, revocation.Fingerprint)) != nil
	})
	return revocations, records.err
}

// removeVoidRevocations drops the fingerprints of a company whose root in known is not its latest.
// A later root has voided the certificates of the known one, whose thief may have revoked that later root.
func removeVoidRevocations(revocations []*wire.KnownRevocation, known, latest *membership.MemberList) []*wire.KnownRevocation {
	return slices.DeleteFunc(revocations, func(revocation *wire.KnownRevocation) bool {
		member := known.FindMember(revocation.Company)
		return revocation.Id == "" && member >= 0 && latest.GetRootFingerprint(member) != known.GetRootFingerprint(member)
	})
}

func listRevocations(source mvcc.Reader, isSelected func(*wire.RevocationRecord) bool) (revocations []*wire.KnownRevocation, err error) {
	records := &recordReader{rules: rules.Current, source: source}
	records.scanRange([]byte{tableRevocation}, []byte{tableRevocation + 1}, func(key, value []byte) bool {
		if record := (&wire.RevocationRecord{}); !records.decodeRecord(key, value, record) || !isSelected(record) {
			return records.err == nil
		}
		company, target, _ := bytes.Cut(key[1:], []byte{0})
		if id, isID := bytes.CutPrefix(target, []byte{revokedID}); isID {
			revocations = append(revocations, &wire.KnownRevocation{Company: string(company), Id: string(id)})
		} else if fingerprint, isFingerprint := bytes.CutPrefix(target, []byte{revokedFingerprint}); isFingerprint {
			revocations = append(revocations, &wire.KnownRevocation{Company: string(company), Fingerprint: bytes.Clone(fingerprint)})
		}
		return true
	})
	return revocations, records.err
}

// ListWithdrawals returns, as the fields of an approval, the withdrawals of trust that known holds and
// source lacks. known may be the earlier state. members includes the member lists of both.
func ListWithdrawals(source, known mvcc.Reader, members *membership.MemberList) (*wire.RestoreApprovalBody, error) {
	summary, err := ReadSummary(known)
	if err != nil {
		return nil, err
	}
	sourceRevocations, sourceErr := ListRevocations(source)
	knownRevocations, knownErr := ListRevocations(known)
	if err := errors.Join(sourceErr, knownErr); err != nil {
		return nil, err
	}
	body, isInSource := &wire.RestoreApprovalBody{}, map[string]bool{}
	for _, revocation := range sourceRevocations {
		isInSource[string(wire.Encode(revocation))] = true
	}
	for _, revocation := range removeVoidRevocations(knownRevocations, summary.Members, members) {
		if !isInSource[string(wire.Encode(revocation))] {
			body.Revocations = append(body.Revocations, revocation)
		}
	}
	sourceRecords, knownRecords := &recordReader{rules: rules.Current, source: source}, &recordReader{rules: rules.Current, source: known, members: summary.Members}
	body.AccessWithdrawals = listAccessWithdrawals(sourceRecords, knownRecords)
	body.Suspensions = listSuspensions(sourceRecords, knownRecords)
	body.WrappingKeys = listPublishedKeys(sourceRecords, knownRecords)
	return body, errors.Join(sourceRecords.err, knownRecords.err)
}

// listAccessWithdrawals tells a withdrawal from a grant or an unblock that known has not seen by their sequence numbers.
func listAccessWithdrawals(source, known *recordReader) (withdrawals []*wire.KnownAccessWithdrawal) {
	source.scanRange([]byte{tableNamespace}, []byte{tableNamespace + 1}, func(key, value []byte) bool {
		name, before, after := string(key[1:]), &wire.NamespaceRecord{}, &wire.NamespaceRecord{}
		if !source.decodeRecord(key, bytes.Clone(value), before) || !known.loadRecord(key, after) {
			return source.err == nil && known.err == nil
		}
		for _, grant := range before.Grants {
			principal, remaining := grant.Grant.GetPrincipal(), &wire.Grant{}
			if index, isFound := findGrant(after, principal); isFound {
				remaining = after.Grants[index].Grant
			}
			if after.WithdrawalSequence > grant.Sequence && getPermissions(grant.Grant)&^getPermissions(remaining) != 0 {
				withdrawals = append(withdrawals, &wire.KnownAccessWithdrawal{
					Namespace: name, Principal: principal, CanRead: remaining.GetCanRead(), CanWrite: remaining.GetCanWrite(), CanPut: remaining.GetCanPut(),
				})
			}
		}
		for _, principal := range after.BlockedPrincipals {
			if _, isInSource := slices.BinarySearch(before.BlockedPrincipals, principal); !isInSource && after.WithdrawalSequence > before.UnblockSequence {
				withdrawals = append(withdrawals, &wire.KnownAccessWithdrawal{Namespace: name, Principal: principal, IsBlock: true})
			}
		}
		return true
	})
	return withdrawals
}

func listSuspensions(source, known *recordReader) (suspensions []*wire.KnownSuspension) {
	before, after := &wire.MembershipRecord{}, &wire.MembershipRecord{}
	if !source.loadRequiredRecord(buildMembershipKey(), before) || !known.loadRequiredRecord(buildMembershipKey(), after) ||
		after.ChangeSequence <= before.ChangeSequence || len(after.Members) != known.members.GetMemberCount() {
		return nil
	}
	for member, status := range after.Members {
		var earlier *wire.MemberState
		if member < len(before.Members) {
			earlier = before.Members[member]
		}
		if status.IsSuspendedByOwner && !earlier.GetIsSuspendedByOwner() {
			suspensions = append(suspensions, &wire.KnownSuspension{Company: known.getCompanyName(member), IsByOwner: true})
		}
		if status.IsSuspendedByApproval && !earlier.GetIsSuspendedByApproval() {
			suspensions = append(suspensions, &wire.KnownSuspension{Company: known.getCompanyName(member)})
		}
	}
	return suspensions
}

func listPublishedKeys(source, known *recordReader) (keys []*wire.KnownWrappingKey) {
	for _, member := range known.members.Members {
		key, before, after := buildKey(tableCompany, member.Name), &wire.CompanyRecord{}, &wire.CompanyRecord{}
		source.loadRecord(key, before)
		if !known.loadRecord(key, after) || after.InvalidationSequence <= before.InvalidationSequence {
			continue
		}
		if after.IssuerKey != nil && !after.IssuerKey.EqualVT(before.IssuerKey) {
			keys = append(keys, &wire.KnownWrappingKey{Company: member.Name, Key: after.IssuerKey})
		}
		if after.RecoveryKey != nil && !after.RecoveryKey.EqualVT(before.RecoveryKey) {
			keys = append(keys, &wire.KnownWrappingKey{Company: member.Name, IsRecovery: true, Key: after.RecoveryKey})
		}
	}
	return keys
}
