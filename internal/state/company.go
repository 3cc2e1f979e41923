package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	spiffeScheme = "spiffe://"
	// wrappingKeyWork covers two verifications of the costliest chain, and is part of the replicated rules.
	wrappingKeyWork = 2000
)

// loadCompany returns a shared record, or nil if there is no such company.
func (r *recordReader) loadCompany(name string) *wire.CompanyRecord {
	return loadCachedRecord[wire.CompanyRecord](r, buildKey(tableCompany, name))
}

// findRevocation returns the sequence number of the identity's earliest revocation or of its
// company's removal, or 0.
func (r *recordReader) findRevocation(identity *membership.Identity) uint64 {
	// A replica that catches up knows members that its state does not have yet.
	if sequence := r.findExclusion(identity); sequence != 0 || identity.Member >= r.members.GetMemberCount() {
		return sequence
	}
	if !r.hasRevocations(identity.Member) {
		return 0
	}
	// An identity without a key is the subject of one query.
	isCacheable := r.cache != nil && r.nextSequence > 0 && len(identity.PublicKey) > 0 &&
		!r.cache.laterRevokedIDs[identity.ID]
	if isCacheable {
		if earliest, isCached := r.cache.revocations.getValue(identity); isCached {
			return earliest
		}
	}
	earliest := r.loadRevocation(identity)
	if isCacheable && r.canFillCache() {
		byteCount := identityBytes + len(identity.ID) +
			min(len(identity.Groups)+len(identity.OmittedGroups), 1)*wire.MaxCertificateBytes
		r.cache.revocations.setValue(identity, earliest, byteCount)
	}
	return earliest
}

// loadRevocation returns the sequence number of the earliest record of the identity's company that revokes it, or 0.
func (r *recordReader) loadRevocation(identity *membership.Identity) uint64 {
	company := r.getCompanyName(identity.Member)
	earliest := cmp.Or(r.findCutoffSequence(identity), r.findRestoreExclusion(identity))
	observeRevocation := func(key []byte) {
		if value := r.getBytes(key); value != nil {
			record := &wire.RevocationRecord{}
			if r.decodeRecord(key, value, record); earliest == 0 || record.Sequence < earliest {
				earliest = record.Sequence
			}
		}
	}
	observeRevocation(buildRevocationKey(company, revokedID, identity.ID))
	for _, fingerprint := range identity.Fingerprints {
		observeRevocation(buildRevocationKey(company, revokedFingerprint, fingerprint[:]))
	}
	return earliest
}

// hasRevocations returns false if no identity of the member's company can be revoked.
func (r *recordReader) hasRevocations(member int) bool {
	memberBit := uint64(1) << member // 0 beyond the first 64 members.
	switch {
	case r.cache == nil:
	case r.cache.unrevokedMembers.Load()&memberBit != 0:
		return false
	case r.cache.revokingMembers.Load()&memberBit != 0:
		return true
	}
	record := r.loadCompany(r.getCompanyName(member))
	isRevoking := record.GetInvalidationCount() != 0 || record.GetRevocationNumber() != 0
	switch {
	case !r.canFillCache():
	case isRevoking:
		r.cache.revokingMembers.Or(memberBit)
	default:
		r.cache.unrevokedMembers.Or(memberBit)
	}
	return isRevoking
}

// hasRevokedFingerprint, unlike findRevocation, ignores the company's standing.
func (r *recordReader) hasRevokedFingerprint(company string, fingerprints []wire.Digest) bool {
	return slices.ContainsFunc(fingerprints, func(fingerprint wire.Digest) bool {
		return r.getBytes(buildRevocationKey(company, revokedFingerprint, fingerprint[:])) != nil
	})
}

func (r *recordReader) checkRevocation(identity *membership.Identity) error {
	if sequence := r.findRevocation(identity); sequence != 0 {
		return fmt.Errorf("%w: id=%s sequence=%d", ErrRevoked, identity.ID, sequence)
	}
	return nil
}

// findPrincipalMember returns the member whose trust domain holds principal, or -1.
func (r *recordReader) findPrincipalMember(principal string) int {
	if trustDomain, err := operation.ParsePrincipal(principal); err == nil {
		for member, entry := range r.members.Members {
			if entry.TrustDomain == trustDomain {
				return member
			}
		}
	}
	return -1
}

// parseSubjectID returns the identity, without certificates, of a workload's or operator's SPIFFE ID.
func (r *recordReader) parseSubjectID(id string) (*membership.Identity, bool) {
	member := r.findPrincipalMember(id)
	if member < 0 || strings.HasSuffix(id, "/") {
		return nil, false
	}
	role, _ := pki.ParseRole(id[len(spiffeScheme)+len(r.members.Members[member].TrustDomain):])
	// The access cache can retain the ID, and id may alias a frame.
	return &membership.Identity{Member: member, Identity: pki.Identity{ID: strings.Clone(id), Role: role}}, canHoldGrant(role)
}

func canHoldGrant(role pki.Role) bool { return role == pki.RoleWorkload || role == pki.RoleOperator }

func canActForCompany(role pki.Role) bool { return role == pki.RoleOperator || role == pki.RoleIssuer }

func (e *executor) executePublishWrappingKeys(publish *wire.PublishWrappingKeys) wire.Code {
	if !canActForCompany(e.signer.Role) || publish.RecoveryKey != nil && e.signer.Role != pki.RoleOperator {
		return wire.Code_CODE_DENIED
	}
	if e.rules.Has(rules.OrderedWrappingKeys) {
		// A later one would only replace these keys, and a transaction's work is checked against no quota while it runs.
		if e.hasPublishedKeys {
			return wire.Code_CODE_LIMIT_EXCEEDED
		}
		e.hasPublishedKeys = true
		e.writes.workCount += 2 * wrappingKeyWork
	}
	company := e.loadCompany(e.getCompanyName(e.signer.Member))
	issuerKey, isIssuerKeyValid := e.admitWrappingKey(publish.IssuerKey, company.GetIssuerKey(), pki.RoleIssuer)
	recoveryKey, isRecoveryKeyValid := e.admitWrappingKey(publish.RecoveryKey, company.GetRecoveryKey(), pki.RoleRecovery)
	if !isIssuerKeyValid || !isRecoveryKeyValid || issuerKey == nil && recoveryKey == nil {
		return wire.Code_CODE_INVALID
	}
	if !e.takePublicationToken() {
		return wire.Code_CODE_RATE_LIMITED
	}
	e.invalidateDataKeys(e.getCompanyName(e.signer.Member), issuerKey, recoveryKey)
	if issuerKey != nil && company.GetIsIssuerKeyUnconfirmed() {
		e.updateSignerCompany(func(record *wire.CompanyRecord) { record.IsIssuerKeyUnconfirmed = false })
	}
	if issuerKey != nil && recoveryKey != nil {
		e.completeReset()
	}
	return wire.Code_CODE_OK
}

// admitWrappingKey returns key without unknown fields. A nil key is valid.
func (e *executor) admitWrappingKey(key, current *wire.WrappingKey, role pki.Role) (admitted *wire.WrappingKey, isValid bool) {
	if key == nil {
		return nil, true
	}
	admitted, identity := e.verifyWrappingKey(e.members, e.signer.Member, key, role)
	if admitted == nil {
		return nil, false
	}
	company, isRevoked := e.getCompanyName(e.signer.Member), e.findRevocation(identity) != 0
	if e.loadCompany(company).GetRestoredTrust().GetIsReset() {
		if role == pki.RoleRecovery { // It is offline with the root, so an operator may publish the earlier one again.
			isRevoked = e.hasRevokedFingerprint(company, identity.Fingerprints)
		}
		if current != nil { // The lost history may have replaced the root, and a date under another one proves nothing.
			current, _ = e.verifyWrappingKey(e.members, e.signer.Member, current, role)
		}
	}
	isOrdered := !e.rules.Has(rules.OrderedWrappingKeys) || canReplaceWrappingKey(key, identity, current)
	return admitted, !isRevoked && isOrdered
}

// canReplaceWrappingKey requires a key that the offline root has certified, and no earlier than current. A published
// key outlives the revocation of its publisher, who must therefore neither make one up nor bring back a stolen one (S3).
func canReplaceWrappingKey(key *wire.WrappingKey, identity *membership.Identity, current *wire.WrappingKey) bool {
	if len(key.Chain.Certificates) > 1 {
		return false
	}
	// The original rules accepted a key under the issuer's CA, whose date proves nothing.
	currentChain, err := pki.ParseChain(current.GetChain())
	return err != nil || len(current.Chain.Certificates) > 1 || !identity.NotBefore.Before(currentChain.GetNotBefore())
}

// verifyWrappingKey returns key without unknown fields and the identity that certifies it, or nil.
func (e *executor) verifyWrappingKey(members *membership.MemberList, member int, key *wire.WrappingKey, role pki.Role) (*wire.WrappingKey, *membership.Identity) {
	members = e.applyBlockRules(members)
	identity, err := envelope.VerifyWrappingKey(members, member, role, key, e.getTime())
	if err == nil {
		// Clients verify the key as of its issuance, and a key that they refuse would block every write.
		_, err = envelope.VerifyWrappingKey(members, member, role, key, identity.NotBefore)
	}
	if err != nil {
		return nil, nil
	}
	return &wire.WrappingKey{PublicKey: key.PublicKey, Chain: membership.CopyChain(key.Chain), Signature: key.Signature}, identity
}

// invalidateDataKeys makes every data key that is wrapped to company stale (S4), and replaces the
// wrapping keys that are not nil. It follows each removal and return of the company.
func (e *executor) invalidateDataKeys(company string, issuerKey, recoveryKey *wire.WrappingKey) {
	key, record := buildKey(tableCompany, company), &wire.CompanyRecord{}
	e.loadRequiredRecord(key, record)
	record.InvalidationCount++
	record.InvalidationSequence = e.head.Sequence
	record.IsRemoved = e.rules.Has(rules.RemovedOwners) && e.members.IsRemoved(e.members.FindMember(company))
	if issuerKey != nil {
		record.IssuerKey = issuerKey
	}
	if recoveryKey != nil {
		record.RecoveryKey = recoveryKey
	}
	e.saveAccessRecord(key, record)
}
