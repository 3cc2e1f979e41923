package restore

import (
	"github.com/rivenmoor/heptad/internal/wire"
)

// ListWithdrawals returns the trust that a transaction of company withdraws if it is saved. Any grant may replace a
// wider one, so each counts as a limit. A limit has no time, so a grant with an expiry counts as a removal.
func ListWithdrawals(company string, operations []*wire.Operation) (changes []*wire.TrustChange) {
	addChange := func(kind wire.TrustKind, change *wire.TrustChange) {
		change.Kind, change.Company = kind, company
		changes = append(changes, change)
	}
	for _, entry := range operations {
		revoke, block, grant, removal := entry.GetRevoke(), entry.GetSetBlock(), entry.GetSetGrant(), entry.GetRemoveGrant()
		switch {
		case revoke.GetId() != "":
			addChange(wire.TrustKind_TRUST_KIND_REVOKED_ID, &wire.TrustChange{Principal: revoke.GetId()})
		case len(revoke.GetFingerprint()) > 0:
			addChange(wire.TrustKind_TRUST_KIND_REVOKED_CERTIFICATE, &wire.TrustChange{Fingerprint: revoke.GetFingerprint()})
		case revoke.GetWorkloadsBeforeS() != 0:
			addChange(wire.TrustKind_TRUST_KIND_WORKLOAD_CUTOFF, &wire.TrustChange{BeforeS: revoke.GetWorkloadsBeforeS()})
		case revoke.GetOperatorsBeforeS() != 0:
			addChange(wire.TrustKind_TRUST_KIND_OPERATOR_CUTOFF, &wire.TrustChange{BeforeS: revoke.GetOperatorsBeforeS()})
		case block.GetIsBlocked():
			addChange(wire.TrustKind_TRUST_KIND_BLOCK, &wire.TrustChange{Namespace: block.Namespace, Principal: block.Principal})
		case removal != nil:
			addChange(wire.TrustKind_TRUST_KIND_GRANT_LIMIT,
				&wire.TrustChange{Namespace: removal.Namespace, Principal: removal.Principal})
		case grant.GetGrant().GetExpiresAtNs() != 0:
			addChange(wire.TrustKind_TRUST_KIND_GRANT_LIMIT,
				&wire.TrustChange{Namespace: grant.Namespace, Principal: grant.Grant.Principal})
		case grant != nil:
			addChange(wire.TrustKind_TRUST_KIND_GRANT_LIMIT, &wire.TrustChange{
				Namespace: grant.Namespace, Principal: grant.Grant.GetPrincipal(), Permissions: GetPermissions(grant.Grant),
			})
		}
	}
	return changes
}

// BuildSuspension returns the suspension of company that a command of author decides.
func BuildSuspension(author, company string) *wire.TrustChange {
	if author == company {
		return &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_OWN_SUSPENSION, Company: company}
	}
	return &wire.TrustChange{Kind: wire.TrustKind_TRUST_KIND_SUSPENSION, Company: company}
}
