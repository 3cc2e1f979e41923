package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

func (q *queryEvaluator) readPermissions(query *wire.PermissionsQuery) *wire.QueryResult {
	subject, code := q.reader, wire.Code_CODE_OK
	if query.GetSubject() != nil {
		if subject, code = q.admitSubject(query.Subject, false); code != wire.Code_CODE_OK {
			return &wire.QueryResult{Code: code}
		}
	}
	name, applicable := cmp.Or(query.GetName(), q.getCompanyScope(subject)), permissionAny|permissionAdmin|permissionList
	if operation.IsCompanyScope(name) {
		applicable = permissionAudit | permissionBackup
	}
	parsed, access := q.authorizeSubject(subject, operation.ParseAnyName, name, applicable)
	if access.code == wire.Code_CODE_INVALID {
		return &wire.QueryResult{Code: access.code}
	}
	if operation.IsCompanyScope(name) && q.isOwnerOperator(subject, parsed) {
		access.permissions = permissionAll // The scope has no record before its first grant.
	}
	q.observeScopes(&access.chain)
	return &wire.QueryResult{Code: code, Permissions: uint32(access.permissions & applicable)}
}

// canAudit reports whether the reader is an operator, or has the permission audit of its company.
func (q *queryEvaluator) canAudit() bool {
	if q.reader.Role == pki.RoleOperator {
		return true
	}
	_, access := q.authorizeReader(operation.ParseGrantScope, q.getCompanyScope(q.reader), permissionAudit)
	return access.code == wire.Code_CODE_OK
}

// listGrants decodes the stored records, because a scan through the access cache would cost ten times as much.
func (q *queryEvaluator) listGrants(query *wire.GrantListQuery) *wire.QueryResult {
	name, err := operation.ParseGrantScope(query.GetScope())
	if err != nil || len(query.After) > wire.MaxKeyBytes || len(query.Principal) > wire.MaxPrincipalBytes {
		return &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	}
	if q.members.FindMember(name.Company) < 0 {
		return &wire.QueryResult{Code: wire.Code_CODE_NOT_FOUND}
	}
	isVisible, terms := q.buildGrantVisibility(name)
	head := q.getHeadRecord()
	q.observeChange(head.RewindSequence)
	q.observeChange(q.loadCompany(name.Company).GetScopeDeletionSequence())
	result, budget := &wire.QueryResult{Code: wire.Code_CODE_OK, List: &wire.ListPage{}}, scanBudget{}
	q.scanGrantedScopes(terms, query.Scope, query.After, func(key, value []byte) bool {
		var record wire.NamespaceRecord
		q.decodeRecord(key, bytes.Clone(value), &record)
		q.observeChange(record.ChangeSequence)
		grants := slices.DeleteFunc(listUnheldGrants(&record), func(grant *wire.Grant) bool {
			isExpired := grant.ExpiresAtNs != 0 && grant.ExpiresAtNs <= head.TimeNs
			isSelected := query.Principal == "" || appliesToGrantee(grant.Principal, query.Principal)
			return isExpired || !isSelected || !isVisible(grant.Principal)
		})
		for _, grant := range grants {
			q.observeExpiry(grant.ExpiresAtNs)
		}
		if len(grants) > 0 {
			entry := &wire.ScopeGrants{Scope: string(key[1:]), Grants: grants}
			entry.IncompleteRecipients = q.selectRecipients(entry.Scope, record.IncompleteRecipients)
			entry.UnblockedRecipients = q.listUnblockedRecipients(entry.Scope)
			result.ScopeGrants = append(result.ScopeGrants, entry)
		}
		if budget.chargeRecord(len(key) + len(value)) {
			result.List.NextAfter = string(key[1:])
		}
		return result.List.NextAfter == ""
	})
	q.loadedValueBytes += budget.byteCount
	return result
}

// appliesToGrantee reports whether a grant to principal applies to every identity that grantee stands for. Of a group's ID
// prefixes, only the whole trust domain covers its members.
func appliesToGrantee(principal, grantee string) bool {
	trustDomain := getTrustDomain(grantee)
	if !operation.CoversPrincipal(principal, grantee) {
		return false
	}
	isGroup := strings.HasPrefix(grantee, pki.BuildGroupID(trustDomain, ""))
	return !isGroup || principal == grantee || principal == spiffeScheme+trustDomain+"/"
}

// listUnblockedRecipients returns the recipients of scope that may lack wraps after an interrupted unblock.
func (q *queryEvaluator) listUnblockedRecipients(scope string) []string {
	name, _ := operation.ParseGrantScope(scope) // Its creation validated it.
	if !q.rules.Has(rules.IncompleteUnblocks) || operation.IsCompanyScope(scope) {
		return nil
	}
	namespace := q.loadNamespace(name.Namespace)
	q.observeChange(namespace.GetChangeSequence())
	return q.selectRecipients(scope, slices.Clone(namespace.GetUnblockedCompanies()))
}

// selectRecipients drops those of companies that can receive no wrap of scope now, as under a block. It modifies companies.
func (q *queryEvaluator) selectRecipients(scope string, companies []string) []string {
	if len(companies) == 0 {
		return nil
	}
	var chain scopeChain
	name, _ := operation.ParseScope(scope) // Its creation validated it.
	q.loadScopeChain(&chain, name, scope)
	q.observeScopes(&chain)
	recipients := q.listScopeRecipients(&chain)
	return slices.DeleteFunc(companies, func(company string) bool { return !slices.Contains(recipients, company) })
}

// buildGrantVisibility returns the function that reports whether the reader may see a grant inside name, and the terms
// of those grants in the grantee index, or nil if it may see all.
func (q *queryEvaluator) buildGrantVisibility(name operation.Key) (isVisible func(string) bool, terms []string) {
	trustDomain, canAudit := q.members.Members[q.reader.Member].TrustDomain, q.canAudit()
	_, access := q.authorizeReader(operation.ParseGrantScope, name.Namespace, permissionAdmin)
	switch {
	case access.code == wire.Code_CODE_OK || (canAudit && name.Company == q.getCompanyName(q.reader.Member)):
		return func(string) bool { return true }, nil
	case canAudit:
		return func(principal string) bool { return getTrustDomain(principal) == trustDomain }, []string{trustDomain}
	default:
		terms = q.listOwnPrincipals(q.reader)
		return func(principal string) bool { return slices.Contains(terms, principal) }, terms
	}
}
