package state

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/restore"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func hasListPermission(change *wire.TrustChange) bool {
	return permission(change.Permissions)&permissionList != 0
}

// executeConfirmTrust applies a statement of the signer's root, as the restore applies one in an approval. It is
// frozen: only protocol versions 1 and 2 have confirmations.
func (e *executor) executeConfirmTrust(confirm *wire.ConfirmTrust) wire.Code {
	member, company := e.signer.Member, e.getCompanyName(e.signer.Member)
	hasConfirmations := e.rules.Has(rules.ConfirmedRestore) && !e.rules.Has(rules.ProtocolVersion3)
	if !hasConfirmations || e.loadCompany(company).GetRestoredTrust() == nil {
		return wire.Code_CODE_INVALID
	}
	e.writes.workCount += rootSignatureWork
	signed := membership.BuildConfirmationBytes(e.epoch.ClusterID, e.signer.PublicKey, confirm.Statement)
	if e.signer.Role != pki.RoleOperator || !e.members.IsSignedByRoot(member, signed, confirm.RootSignature) {
		return wire.Code_CODE_DENIED
	}
	statement := &wire.TrustStatement{}
	if e.rules.Decode(confirm.Statement, statement) != nil || e.members.CheckStatement(statement) != nil ||
		!restore.IsValidConfirmation(company, statement) {
		return wire.Code_CODE_INVALID
	}
	if slices.ContainsFunc(statement.Changes, hasListPermission) {
		return wire.Code_CODE_INVALID
	}
	wasConfirmed := !isUnconfirmed(e.loadCompany(company).GetRestoredTrust())
	statements := make([]*wire.TrustStatement, e.members.GetMemberCount())
	statements[member] = statement
	outcome := restore.MergeStatements(e.members, nil, statements)
	for _, change := range outcome.Applied {
		if key := buildChangeRevocationKey(change); key != nil && e.getBytes(key) == nil {
			if !e.reserveRevocationBytes(company, key) {
				return wire.Code_CODE_TOO_MANY_REVOCATIONS
			}
			e.saveAccessRecord(key, &wire.RevocationRecord{Sequence: e.head.Sequence})
		}
	}
	for _, hold := range outcome.Holds { // Each counts as a revocation, which bounds their number.
		if key := buildHoldKey(hold.Change); e.getBytes(key) == nil && !e.reserveRevocationBytes(company, key) {
			return wire.Code_CODE_TOO_MANY_REVOCATIONS
		}
	}
	e.applyCompanyOutcome(company, outcome)
	if len(e.loadCompany(company).GetRestoredTrust().GetAuthorities()) > membership.MaxAuthorityCount {
		return wire.Code_CODE_LIMIT_EXCEEDED
	}
	e.markCompanyDataKeysStale(company)
	if statement.IsConfirmation && !wasConfirmed {
		e.writes.workCount += 4 * wrappingKeyWork // The stated keys and the present ones.
		issuerKeys := listStatedKeys(outcome, company, pki.RoleIssuer)
		if !e.installLatestKeys(member, issuerKeys, listStatedKeys(outcome, company, pki.RoleRecovery)) {
			return wire.Code_CODE_INVALID
		}
		e.updateCompanyRecord(company, func(record *wire.CompanyRecord) { record.RestoredTrust.IsConfirmed = true })
	}
	e.recordAdmissionChange()
	return wire.Code_CODE_OK
}
