package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// noDescribedAuthority is a DescribedNotBeforeS that matches no CA. Zero would admit every CA.
const noDescribedAuthority = -1

// isUnconfirmed reports whether a company has yet to publish its wrapping keys after the last restore, or before
// protocol version 3 to confirm that restore. trust is nil without one.
func isUnconfirmed(trust *wire.RestoredTrust) bool { return trust != nil && !trust.IsConfirmed }

// findRestoreExclusion returns a positive sequence number if the last restore does not admit identity (C5).
func (r *recordReader) findRestoreExclusion(identity *membership.Identity) uint64 {
	trust := r.loadCompany(r.getCompanyName(identity.Member)).GetRestoredTrust()
	if trust != nil && (isUntrustedEarlierCertificate(trust, identity) || r.isHeld(trust, identity)) {
		return trust.ChangeSequence
	}
	return 0
}

// isAuthorityExcluded reports whether the last restore admits no replica of member under authority.
func (r *recordReader) isAuthorityExcluded(member int, authority *wire.MemberAuthority) bool {
	fingerprint, err := wire.ParseDigest(authority.Fingerprint)
	return err == nil && r.findRestoreExclusion(&membership.Identity{Member: member, Identity: pki.Identity{
		Role: pki.RoleReplicaChannel, Fingerprints: []wire.Digest{{}, fingerprint}, // The first is the leaf's.
		RootSigned: &wire.RootSigned{Fingerprint: authority.Fingerprint, NotBeforeS: authority.NotBeforeS},
	}}) != 0
}

// isUntrustedEarlierCertificate reports whether identity rests on a certificate from before the restore, for which its
// root has not confirmed. A stolen CA can give a leaf any date, so the date that counts is the one that the root signed.
func isUntrustedEarlierCertificate(trust *wire.RestoredTrust, identity *membership.Identity) bool {
	isReplica, admitsEarlierClients := isReplicaRole(identity.Role), trust.IsConfirmed && !trust.IsReset
	switch {
	case identity.RootSigned == nil || trust.IsUnchanged: // The former is an ID without certificates.
		return false
	case trust.IsReset && isRootSignatureLater(trust, identity):
		return false
	case isSignedByRoot(identity):
		isApprovedKey := isReplica && trust.IsApprover
		return !isApprovedKey && !admitsEarlierClients && !isRootSignatureLater(trust, identity)
	case identity.Role == pki.RoleReplicaSigning && identity.NotBefore.Unix() < trust.RestoredAtS-trust.ClockSkewS:
		return true // The lost history may have retired this key.
	case isReplica:
		return !membership.IsTrustedAuthority(buildAuthorityLimit(trust), identity.RootSigned)
	case isRootSignatureLater(trust, identity):
		return false
	case identity.Role == pki.RoleIssuer: // An approver's replica needs its issuer, and the cluster needs that replica.
		return !hasAuthority(trust, identity.RootSigned.Fingerprint)
	default:
		return !admitsEarlierClients || !hasAuthority(trust, identity.RootSigned.Fingerprint)
	}
}

// buildAuthorityLimit returns the limit on the CAs of a company's replica, or nil if there is none. trust may be nil.
func buildAuthorityLimit(trust *wire.RestoredTrust) *wire.AuthorityLimit {
	if trust == nil || trust.IsUnchanged {
		return nil
	}
	limit := &wire.AuthorityLimit{EarlierNotBeforeS: getEarlierNotBefore(trust), NamedFingerprints: trust.Authorities}
	// Only a voter's operator can confirm, so a candidate's replica cannot wait for that.
	if !trust.WasVoter && !trust.IsConfirmed {
		if limit.DescribedNotBeforeS = trust.DescribedNotBeforeS; limit.DescribedNotBeforeS == 0 {
			return nil
		}
	}
	return limit
}

// limitInterimKeys adds to awaited what the last restore does not admit of the company's replica (M7).
func (e *executor) limitInterimKeys(company string, awaited *wire.AwaitedKey) {
	trust := e.loadCompany(company).GetRestoredTrust()
	if trust == nil || !e.rules.Has(rules.HeldRevocations) {
		return
	}
	if awaited.AuthorityLimit = buildAuthorityLimit(trust); trust.IsApprover {
		return // No hold covers its replica.
	}
	e.scanHolds(company, "", wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, func(hold *wire.Hold) bool {
		hasSpace := len(awaited.RevokedFingerprints) < wire.MaxListedRevocationCount
		if hasSpace {
			awaited.RevokedFingerprints = append(awaited.RevokedFingerprints, hold.Change.GetFingerprint())
		}
		return hasSpace
	})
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

// getEarlierNotBefore returns the latest NotBefore of a certificate that the root has signed before the restore.
func getEarlierNotBefore(trust *wire.RestoredTrust) int64 {
	return trust.RestoredAtS - int64(restore.RootBackdating/time.Second)
}

func isRootSignatureLater(trust *wire.RestoredTrust, identity *membership.Identity) bool {
	return identity.RootSigned.GetNotBeforeS() > getEarlierNotBefore(trust)
}

// admitCandidateReplica lets an unconfirmed candidate's replica use one earlier CA, because it cannot wait for a
// confirmation that only a voter's operator can send. That is the CA which the root has signed together with the
// issuer's latest wrapping key. The lost history may have revoked any other. isDescribed is false at the restore,
// which admits no earlier CA: only a description that was approved afterward shows that the wrapping key is current.
func (e *executor) admitCandidateReplica(member int, isDescribed bool) {
	company := e.getCompanyName(member)
	current := e.loadCompany(company)
	if !e.rules.Has(rules.UnconfirmedReturns) || !e.members.IsCandidate(member) ||
		!isUnconfirmed(current.GetRestoredTrust()) || current.RestoredTrust.IsReset {
		return
	}
	var notBeforeS int64 = noDescribedAuthority
	if chain := current.GetIssuerKey().GetChain().GetCertificates(); isDescribed && len(chain) > 0 {
		if certificate, err := pki.ParseCertificate(chain[len(chain)-1]); err == nil {
			notBeforeS = certificate.NotBefore.Unix()
		}
	}
	e.updateCompanyRecord(company, func(record *wire.CompanyRecord) {
		trust := record.RestoredTrust
		trust.WasVoter, trust.DescribedNotBeforeS, trust.ChangeSequence = false, notBeforeS, e.head.Sequence
	})
}
