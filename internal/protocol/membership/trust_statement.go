package membership

import (
	"crypto/x509"
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	confirmationDomain wire.Domain = "restore-confirmation"

	// MaxAuthorityCount bounds the CAs from before a restore that a company names.
	MaxAuthorityCount = 256
	// maxCostlyChangeCount bounds a statement's wrapping keys, whose chains a restore verifies, and its cutoffs, whose
	// holds each confirmation reads.
	maxCostlyChangeCount = 1024
	allPermissions       = 127
)

// BuildConfirmationBytes returns what a root signs for a wire.ConfirmTrust. It names the key of the operator that
// sends it, so nobody else can repeat it.
func BuildConfirmationBytes(clusterID wire.Digest, operatorKey, statement []byte) []byte {
	keyDigest := wire.ComputeDigest(confirmationDomain, operatorKey)
	return wire.BuildSignedBytes(confirmationDomain, clusterID, keyDigest[:], statement)
}

// IsSignedByRoot reports whether the member's root has signed message.
func (l *MemberList) IsSignedByRoot(member int, message, rootSignature []byte) bool {
	root, err := x509.ParseCertificate(l.Members[member].RootCertificate)
	if err != nil {
		return false
	}
	rootKey, err := signature.EncodePublicKey(root.PublicKey)
	return err == nil && signature.Verify(rootKey, message, rootSignature)
}

// CheckStatement returns ErrInvalidRestore unless statement is present, within its limits, and has only valid changes.
func (l *MemberList) CheckStatement(statement *wire.TrustStatement) error {
	if statement == nil {
		return fmt.Errorf("%w: the statement of trust is missing", ErrInvalidRestore)
	}
	authorityCount, costlyCount := 0, 0
	for index, change := range statement.Changes {
		switch {
		case !l.IsValidChange(change):
			return fmt.Errorf("%w: change %d, with kind=%s company=%.100q principal=%.100q, is malformed, "+
				"or revokes a server's ID or a root in force",
				ErrInvalidRestore, index, change.Kind, change.Company, change.Principal)
		case change.Kind == wire.TrustKind_TRUST_KIND_AUTHORITY:
			authorityCount++
		case change.Key != nil, change.BeforeS != 0:
			costlyCount++
		}
	}
	if authorityCount > MaxAuthorityCount || costlyCount > maxCostlyChangeCount {
		return fmt.Errorf("%w: the statement has %d CAs, limit %d, and %d wrapping keys and cutoffs, limit %d",
			ErrInvalidRestore, authorityCount, MaxAuthorityCount, costlyCount, maxCostlyChangeCount)
	}
	return nil
}

// IsValidChange reports whether change concerns a member, and has exactly the fields of its kind.
func (l *MemberList) IsValidChange(change *wire.TrustChange) bool {
	member := l.FindMember(change.GetCompany())
	basis := change.GetBasis()
	if member < 0 || basis < wire.TrustBasis_TRUST_BASIS_ATTESTED || basis > wire.TrustBasis_TRUST_BASIS_CLEARED {
		return false
	}
	expected, isValid := &wire.TrustChange{Kind: change.Kind, Basis: basis, Company: change.Company}, true
	switch change.Kind {
	case wire.TrustKind_TRUST_KIND_REVOKED_ID:
		expected.Principal = change.Principal
		path, isInDomain := strings.CutPrefix(change.Principal, "spiffe://"+l.Members[member].TrustDomain+"/")
		// No cluster revokes a server's ID, which no new certificate or root could replace.
		role, _ := pki.ParseRole("/" + path)
		isValid = isInDomain && isStorableName(change.Principal) && !strings.HasSuffix(change.Principal, "/") &&
			(role == pki.RoleWorkload || role == pki.RoleOperator)
	case wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, wire.TrustKind_TRUST_KIND_AUTHORITY:
		expected.Fingerprint = change.Fingerprint
		fingerprint, err := wire.ParseDigest(change.Fingerprint)
		isValid = err == nil && fingerprint != l.GetRootFingerprint(member)
	case wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF, wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF:
		expected.BeforeS = change.BeforeS
		isValid = change.BeforeS > 0
	case wire.TrustKind_TRUST_KIND_GRANT_LIMIT:
		expected.Permissions = change.Permissions & allPermissions
		fallthrough
	case wire.TrustKind_TRUST_KIND_BLOCK:
		expected.Namespace, expected.Principal = change.Namespace, change.Principal
		isValid = strings.HasPrefix(change.Namespace, change.Company+"/") &&
			isStorableName(change.Namespace) && isStorableName(change.Principal)
	case wire.TrustKind_TRUST_KIND_ISSUER_KEY, wire.TrustKind_TRUST_KIND_RECOVERY_KEY:
		expected.Key = change.Key
		isValid = change.Key != nil
	case wire.TrustKind_TRUST_KIND_OWN_SUSPENSION, wire.TrustKind_TRUST_KIND_SUSPENSION:
	default:
		return false
	}
	return isValid && expected.EqualVT(change)
}

func isStorableName(name string) bool {
	return name != "" && len(name) <= wire.MaxPrincipalBytes && !strings.Contains(name, "\x00")
}
