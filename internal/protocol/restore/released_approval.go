package restore

import (
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// convertReleasedApproval returns the valid withdrawals in an approval of rules revision 2 or below. The result only
// serves to print and compare them: execution applies such an approval by the rules of its plan.
func convertReleasedApproval(plan *membership.RestorePlan, approval *wire.RestoreApprovalBody) *wire.TrustStatement {
	statement := &wire.TrustStatement{IsConfirmation: true}
	addChange := func(kind wire.TrustKind, change *wire.TrustChange) {
		change.Kind, change.Basis = kind, wire.TrustBasis_TRUST_BASIS_ATTESTED
		if plan.Members.IsValidChange(change) {
			statement.Changes = append(statement.Changes, change)
		}
	}
	for _, known := range approval.Revocations {
		kind := wire.TrustKind_TRUST_KIND_REVOKED_ID
		if known.Id == "" {
			kind = wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE
		}
		addChange(kind, &wire.TrustChange{Company: known.Company, Principal: known.Id, Fingerprint: known.Fingerprint})
	}
	for _, known := range approval.AccessWithdrawals {
		kind := wire.TrustKind_TRUST_KIND_GRANT_LIMIT
		if known.IsBlock {
			kind = wire.TrustKind_TRUST_KIND_BLOCK
		}
		owner, _, _ := strings.Cut(known.Namespace, "/")
		addChange(kind, &wire.TrustChange{
			Company: owner, Namespace: known.Namespace, Principal: known.Principal,
			Permissions: GetPermissions(&wire.Grant{CanRead: known.CanRead, CanWrite: known.CanWrite, CanPut: known.CanPut}),
		})
	}
	for _, known := range approval.Suspensions {
		kind := wire.TrustKind_TRUST_KIND_SUSPENSION
		if known.IsByOwner {
			kind = wire.TrustKind_TRUST_KIND_OWN_SUSPENSION
		}
		addChange(kind, &wire.TrustChange{Company: known.Company})
	}
	for _, known := range approval.WrappingKeys {
		kind := wire.TrustKind_TRUST_KIND_ISSUER_KEY
		if known.IsRecovery {
			kind = wire.TrustKind_TRUST_KIND_RECOVERY_KEY
		}
		addChange(kind, &wire.TrustChange{Company: known.Company, Key: known.Key})
	}
	return statement
}
