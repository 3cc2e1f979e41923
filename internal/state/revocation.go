package state

import (
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	// minRevocationQuota holds about 600 revocations.
	minRevocationQuota = 256 << 10
	// maxReservedRevocationCount bounds the revocations beyond that quota of certificates that the root has signed.
	// The root is offline, so no stolen operator key can use them up.
	maxReservedRevocationCount = 4096
	// rootSignatureWork covers parsing two certificates and checking one signature.
	rootSignatureWork = 500
)

var cutoffKinds = map[pki.Role]byte{pki.RoleWorkload: workloadCutoff, pki.RoleOperator: operatorCutoff}

func (e *executor) executeRevoke(revoke *wire.Revoke) wire.Code {
	if !canActForCompany(e.signer.Role) {
		return wire.Code_CODE_DENIED
	}
	if role, beforeS := operation.GetCutoff(revoke); role != "" && e.rules.Has(rules.BoundedRevocations) {
		return e.revokeIssuedBefore(role, beforeS)
	}
	if fingerprint := revoke.GetFingerprint(); len(fingerprint) == len(wire.Digest{}) {
		return e.revokeFingerprint(wire.Digest(fingerprint), revoke)
	}
	return e.revokeID(revoke.GetId())
}

func (e *executor) revokeFingerprint(fingerprint wire.Digest, revoke *wire.Revoke) wire.Code {
	if fingerprint == e.members.GetRootFingerprint(e.signer.Member) {
		return wire.Code_CODE_DENIED // A stolen operator key must not disable the root that revokes it.
	}
	// The key includes the signer's company, so another company's fingerprint has no effect.
	company := e.getCompanyName(e.signer.Member)
	key := buildRevocationKey(company, revokedFingerprint, fingerprint[:])
	verifyCertificate := sync.OnceValues(func() (certificate, root *x509.Certificate) {
		return e.verifyRootSignature(revoke.Certificate)
	})
	if stored := e.getBytes(key); stored != nil {
		// A stolen operator key may have revoked the CA first, as a leaf.
		var record wire.RevocationRecord
		if e.decodeRecord(key, stored, &record) && !record.IsVerifiedAuthority &&
			e.isVerifiedAuthority(fingerprint, verifyCertificate) {
			record.IsLeaf, record.IsVerifiedAuthority = false, true
			e.saveAccessRecord(key, &record)
		}
		return wire.Code_CODE_OK
	}
	if !e.reserveRevocationBytes(company, key) && !e.takeReservedRevocation(fingerprint, verifyCertificate) {
		return wire.Code_CODE_TOO_MANY_REVOCATIONS
	}
	isAuthority := e.isVerifiedAuthority(fingerprint, verifyCertificate)
	isLeaf := revoke.IsLeaf && !isAuthority && e.rules.Has(rules.ImmediateKeyRevocation)
	record := &wire.RevocationRecord{Sequence: e.head.Sequence, IsLeaf: isLeaf, IsVerifiedAuthority: isAuthority}
	record.IsUnproven = !isAuthority && !isLeaf && e.rules.Has(rules.VerifiedAuthorities)
	e.saveAccessRecord(key, record)
	e.markCompanyDataKeysStale(company)
	e.recordAdmissionChange()
	return wire.Code_CODE_OK
}

func (e *executor) revokeID(id string) wire.Code {
	subject, isValid := e.parseSubjectID(id)
	if !isValid {
		return wire.Code_CODE_INVALID
	}
	if subject.Member != e.signer.Member {
		return wire.Code_CODE_DENIED
	}
	company := e.getCompanyName(subject.Member)
	key := buildRevocationKey(company, revokedID, subject.ID)
	if e.getBytes(key) != nil {
		return wire.Code_CODE_OK
	}
	// The storage quota bounds the registered IDs, and thus their revocations.
	if !e.reserveRevocationBytes(company, key) && e.getBytes(buildKey(tableWorkload, subject.ID)) == nil {
		return wire.Code_CODE_TOO_MANY_REVOCATIONS
	}
	previousCache, scopeCount := e.cache, len(e.accessScopes)
	if e.saveScopedRevocation(subject, key) { // It changes no other identity's access.
		e.cache.inheritRevocations(previousCache, subject.ID)
		e.accessScopes = append(e.accessScopes[:scopeCount], subject.ID)
	} else {
		e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
		e.markCompanyDataKeysStale(company)
	}
	e.recordAdmissionChange()
	return wire.Code_CODE_OK
}

// revokeIssuedBefore refuses a cutoff that covers the signer or lies in the future. So no operator locks itself out,
// and a stolen key cannot cover the later operator that will revoke it.
func (e *executor) revokeIssuedBefore(role pki.Role, beforeS int64) wire.Code {
	// Log time can be twice the allowed skew behind the signer's clock (O8).
	latestS := (e.head.TimeNs+2*e.parameters.MaxClockSkewNs)/int64(time.Second) + 1
	// The thief of a CA chooses the first issuance of what it signs. Such a chain has a third fingerprint, the CA's.
	isIssuanceUnproven := len(e.signer.Fingerprints) > 2 && e.rules.Has(rules.RootSignedCutoffs)
	coversSigner := role == pki.RoleOperator && (e.signer.FirstIssuedUnix < beforeS || isIssuanceUnproven)
	switch {
	case beforeS <= 0 || beforeS > latestS:
		return wire.Code_CODE_INVALID
	case e.signer.Role != pki.RoleOperator || coversSigner:
		return wire.Code_CODE_DENIED
	}
	if e.raiseCutoff(e.getCompanyName(e.signer.Member), role, beforeS) {
		e.recordAdmissionChange()
	}
	return wire.Code_CODE_OK
}

func (e *executor) recordAdmissionChange() {
	e.hasAdmissionChanged = true
	e.isSignerRevoked = e.rules.Has(rules.RevokedPrincipals) && e.findRevocation(e.signer) != 0
}

// markCompanyDataKeysStale is invalidateDataKeys for a revocation, which leaves the access versions as they are.
// A pending install stays valid: its key is wrapped to issuers alone, which give it to no revoked identity.
func (e *executor) markCompanyDataKeysStale(company string) {
	e.invalidateDataKeys(company, nil, nil)
	if e.rules.Has(rules.FreshDataKeys) {
		e.updateCompanyRecord(company, func(record *wire.CompanyRecord) { record.RevocationCount++ })
	}
}

func getMaxRevocationBytes(quota *wire.Quota) int64 {
	return max(int64(getMaxBytes(quota)), minRevocationQuota)
}

// reserveRevocationBytes charges the company for new records at keys, unless they exceed its quota of revocations.
// That quota is apart from the one of its data, which a grantee can fill.
func (e *executor) reserveRevocationBytes(company string, keys ...[]byte) (isReserved bool) {
	byteCount := 0
	for _, key := range keys {
		byteCount += computeRecordBytes(string(key))
	}
	if !e.rules.Has(rules.BoundedRevocations) {
		e.addUsage(company, byteCount, 0)
		return true
	}
	usage := e.openAccount(company).record
	if usage.RevocationByteCount+int64(byteCount) > getMaxRevocationBytes(usage.Quota) {
		return false
	}
	usage.RevocationByteCount += int64(byteCount)
	usage.ChangeSequence = e.head.Sequence
	return true
}

// certificateVerifier is verifyRootSignature for a revocation's certificate. Only its first call does and charges work.
type certificateVerifier func() (certificate, root *x509.Certificate)

// takeReservedRevocation admits a revocation beyond the quota if fingerprint belongs to its certificate, and
// the root of the signer's company has signed that.
func (e *executor) takeReservedRevocation(fingerprint wire.Digest, verifyCertificate certificateVerifier) bool {
	usage := e.openAccount(e.getCompanyName(e.signer.Member)).record
	if usage.ReservedRevocationCount >= maxReservedRevocationCount {
		return false
	}
	certificate, root := verifyCertificate()
	if certificate == nil {
		return false
	}
	fingerprints := []wire.Digest{pki.ComputeFingerprint(certificate)}
	if untraced, isFound := pki.FindUntracedDescendants(certificate, root); isFound {
		fingerprints = append(fingerprints, untraced)
	}
	if !slices.Contains(fingerprints, fingerprint) {
		return false
	}
	usage.ReservedRevocationCount++
	usage.ChangeSequence = e.head.Sequence
	return true
}

// verifyRootSignature returns nil unless the root of the signer's company has signed the encoded certificate.
func (e *executor) verifyRootSignature(encoded []byte) (certificate, root *x509.Certificate) {
	if len(encoded) == 0 || len(encoded) > wire.MaxCertificateBytes {
		return nil, nil
	}
	e.writes.workCount += rootSignatureWork
	root, rootErr := pki.ParseCertificate(e.members.Members[e.signer.Member].RootCertificate)
	certificate, err := pki.ParseCertificate(encoded)
	if rootErr != nil || err != nil || certificate.CheckSignatureFrom(root) != nil {
		return nil, nil
	}
	return certificate, root
}

// isVerifiedAuthority reports whether a revocation proves that fingerprint is a CA's or an enrollment key's. Only the
// offline root can create those, so no stolen operator key can fill an epoch's list with them (M7).
func (e *executor) isVerifiedAuthority(fingerprint wire.Digest, verifyCertificate certificateVerifier) bool {
	if !e.rules.Has(rules.VerifiedAuthorities) {
		return false
	}
	certificate, _ := verifyCertificate()
	return certificate != nil && pki.ComputeFingerprint(certificate) == fingerprint &&
		pki.CanObtainReplicaKeys(certificate)
}

// loadCutoff returns a shared record, or nil. Only workloads and operators have cutoffs.
func (r *recordReader) loadCutoff(company string, role pki.Role) *wire.RevocationRecord {
	return loadCachedRecord[wire.RevocationRecord](r, buildRevocationKey(company, cutoffKinds[role], ""))
}

// findCutoffSequence returns the sequence number of the cutoff that covers identity, or 0. A cutoff covers
// certificates, and no ID without one.
func (r *recordReader) findCutoffSequence(identity *membership.Identity) uint64 {
	if !canHoldGrant(identity.Role) || len(identity.Fingerprints) == 0 {
		return 0
	}
	cutoff := r.loadCutoff(r.getCompanyName(identity.Member), identity.Role)
	if identity.FirstIssuedUnix < cutoff.GetBeforeS() {
		return cutoff.GetSequence()
	}
	return 0
}

// raiseCutoff revokes the company's certificates of role that were first issued before beforeS.
func (e *executor) raiseCutoff(company string, role pki.Role, beforeS int64) (isRaised bool) {
	if beforeS <= e.loadCutoff(company, role).GetBeforeS() {
		return false
	}
	record := &wire.RevocationRecord{Sequence: e.head.Sequence, BeforeS: beforeS}
	e.saveAccessRecord(buildRevocationKey(company, cutoffKinds[role], ""), record)
	e.markCompanyDataKeysStale(company)
	return true
}

// clearCutoffs follows the replacement of a company's root, which revokes every certificate that they were meant for.
func (e *executor) clearCutoffs(company string) {
	for _, kind := range []byte{operatorCutoff, workloadCutoff} {
		if key := buildRevocationKey(company, kind, ""); e.getBytes(key) != nil {
			e.writes.deleteKey(key)
			e.invalidateAllAccess()
		}
	}
}
