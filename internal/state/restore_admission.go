package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/wire"
)

// isUnconfirmed reports whether a company's root has yet to confirm the last restore. trust is nil without one.
func isUnconfirmed(trust *wire.RestoredTrust) bool { return trust != nil && !trust.IsConfirmed }

// findRestoreExclusion returns a positive sequence number if the last restore does not admit identity (C5).
func (r *recordReader) findRestoreExclusion(identity *membership.Identity) uint64 {
	trust := r.loadCompany(r.getCompanyName(identity.Member)).GetRestoredTrust()
	if trust != nil && (isUntrustedEarlierCertificate(trust, identity) || r.isHeld(trust, identity)) {
		return trust.ChangeSequence
	}
	return 0
}

// isUntrustedEarlierCertificate reports whether identity rests on a certificate from before the restore, for which its
// root has not confirmed. A stolen CA can give a leaf any date, so the date that counts is the one that the root signed.
func isUntrustedEarlierCertificate(trust *wire.RestoredTrust, identity *membership.Identity) bool {
	isReplica := isReplicaRole(identity.Role)
	switch {
	case identity.RootSigned == nil: // An ID without certificates.
		return false
	case isSignedByRoot(identity):
		isApprovedKey := isReplica && trust.IsApprover
		return !isApprovedKey && !trust.IsConfirmed && !isRootSignatureLater(trust, identity)
	case identity.Role == pki.RoleReplicaSigning && identity.NotBefore.Unix() < trust.RestoredAtS-trust.ClockSkewS:
		return true // The lost history may have retired this key.
	case isRootSignatureLater(trust, identity):
		return false
	case isReplica: // Only a voter's operator can confirm, so a candidate's replica cannot wait for that.
		return (trust.WasVoter || trust.IsConfirmed) && !hasAuthority(trust, identity.RootSigned.Fingerprint)
	case identity.Role == pki.RoleIssuer: // An approver's replica needs its issuer, and the cluster needs that replica.
		return !hasAuthority(trust, identity.RootSigned.Fingerprint)
	default:
		return !trust.IsConfirmed || !hasAuthority(trust, identity.RootSigned.Fingerprint)
	}
}

// isHeld reports whether a hold covers identity. None covers an approver's replica, from which the cluster starts, or a
// new operator, who clears holds.
func (r *recordReader) isHeld(trust *wire.RestoredTrust, identity *membership.Identity) bool {
	isNewOperator := identity.Role == pki.RoleOperator && isSignedByRoot(identity) && isRootSignatureLater(trust, identity)
	if isNewOperator || (trust.IsApprover && isReplicaRole(identity.Role)) {
		return false
	}
	beforeS := trust.HeldWorkloadsBeforeS
	if identity.Role == pki.RoleOperator {
		beforeS = trust.HeldOperatorsBeforeS
	}
	if canHoldGrant(identity.Role) && len(identity.Fingerprints) > 0 && identity.FirstIssuedUnix < beforeS {
		return true
	}
	hasHold := func(change *wire.TrustChange) bool {
		change.Company = r.getCompanyName(identity.Member)
		return r.getBytes(buildHoldKey(change)) != nil
	}
	return hasHold(&wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_REVOKED_ID, Principal: identity.ID}) ||
		slices.ContainsFunc(identity.Fingerprints, func(fingerprint wire.Digest) bool {
			return hasHold(&wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, Fingerprint: fingerprint[:]})
		})
}

func isReplicaRole(role pki.Role) bool {
	return role == pki.RoleReplicaSigning || role == pki.RoleReplicaChannel
}

func isSignedByRoot(identity *membership.Identity) bool {
	return len(identity.Fingerprints) > 0 && bytes.Equal(identity.RootSigned.GetFingerprint(), identity.Fingerprints[0][:])
}

func isRootSignatureLater(trust *wire.RestoredTrust, identity *membership.Identity) bool {
	return identity.RootSigned.GetNotBeforeS() > trust.RestoredAtS-int64(restore.RootBackdating/time.Second)
}

// admitReturningReplica treats a company that returns as one that did not vote at the last restore. Otherwise its
// replica would wait for a confirmation that only a voter's operator can send.
func (e *executor) admitReturningReplica(member int) {
	company := e.getCompanyName(member)
	if trust := e.loadCompany(company).GetRestoredTrust(); isUnconfirmed(trust) && trust.WasVoter {
		e.updateCompanyRecord(company, func(record *wire.CompanyRecord) {
			record.RestoredTrust.WasVoter, record.RestoredTrust.ChangeSequence = false, e.head.Sequence
		})
	}
}
