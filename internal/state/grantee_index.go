package state

import (
	"bytes"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The grantee index finds the scopes with a grant that a reader may see, so that the reader's lists cost nothing for
// other scopes. Its terms are each grant's principal and, unless it is the owner's, that principal's trust domain.

// granteeBatchSize is the number of entries of one term that a query reads at a time.
const granteeBatchSize = 128

func buildGranteePrefix(term string) string { return string(rune(tableGrantee)) + term + "\x00" }

// listIndexTerms returns the sorted terms of a scope's record, which may be nil.
func (e *executor) listIndexTerms(scope string, record *wire.NamespaceRecord) (terms []string) {
	owner := e.members.FindMember(audit.GetOwner(scope))
	for _, grant := range record.GetGrants() {
		principal := grant.Grant.GetPrincipal()
		terms = append(terms, principal)
		if domain := getTrustDomain(principal); owner < 0 || domain != e.members.Members[owner].TrustDomain {
			terms = append(terms, domain)
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

func getTrustDomain(principal string) string {
	trustDomain, _, _ := strings.Cut(strings.TrimPrefix(principal, spiffeScheme), "/")
	return trustDomain
}

// updateGranteeIndex accompanies the replacement of a scope's record previous, which may be nil, with next.
func (e *executor) updateGranteeIndex(scope string, previous, next *wire.NamespaceRecord) {
	hasSamePrincipal := func(first, second *wire.GrantRecord) bool {
		return first.Grant.GetPrincipal() == second.Grant.GetPrincipal()
	}
	isIndexed := rules.Revision(e.head.RulesRevision).Has(rules.GranteeIndex)
	if !isIndexed || slices.EqualFunc(previous.GetGrants(), next.Grants, hasSamePrincipal) {
		return
	}
	previousTerms, nextTerms := e.listIndexTerms(scope, previous), e.listIndexTerms(scope, next)
	for _, term := range previousTerms {
		if _, isKept := slices.BinarySearch(nextTerms, term); !isKept {
			e.setIndexEntry(term, scope, false)
		}
	}
	for _, term := range nextTerms {
		if _, isKept := slices.BinarySearch(previousTerms, term); !isKept {
			e.setIndexEntry(term, scope, true)
		}
	}
}

// setIndexEntry charges or refunds the scope's owner. It is idempotent, because writes overlap indexEarlierGrants.
func (e *executor) setIndexEntry(term, scope string, isPresent bool) {
	key, owner := []byte(buildGranteePrefix(term)+scope), audit.GetOwner(scope)
	switch wasPresent := e.getBytes(key) != nil; {
	case isPresent && !wasPresent:
		e.writes.setValue(key, nil)
		e.addUsage(owner, computeRecordBytes(term+scope), 0)
	case wasPresent && !isPresent:
		e.writes.deleteKey(key)
		e.addUsage(owner, -computeRecordBytes(term+scope), 0)
		e.openAccount(owner).record.GranteeRemovalSequence = e.head.Sequence
	}
}

// indexEarlierGrants does one block's share of the scan that upgradeRecords starts.
func (e *executor) indexEarlierGrants() {
	start, workEnd := e.head.GranteeIndexCursor, e.writes.workCount+maxBackgroundWork
	if len(start) == 0 {
		return
	}
	e.head.GranteeIndexCursor = nil
	e.scanRange(start, []byte{tableNamespace + 1}, func(key, value []byte) bool {
		if e.writes.workCount >= workEnd {
			e.head.GranteeIndexCursor = bytes.Clone(key)
			return false
		}
		scope, record := string(key[1:]), &wire.NamespaceRecord{}
		e.decodeRecord(key, value, record)
		e.writes.workCount += 1 + e.computePrincipalWork(record)
		for _, term := range e.listIndexTerms(scope, record) {
			e.setIndexEntry(term, scope, true)
		}
		return e.err == nil
	})
	if len(e.head.GranteeIndexCursor) == 0 {
		e.head.GranteeIndexSequence = e.head.Sequence
	}
}

// listOwnPrincipals returns the principals that cover identity: its ID, the prefixes of that, and its groups.
func (r *recordReader) listOwnPrincipals(identity *membership.Identity) []string {
	principals := slices.Collect(iterateCoveringPrincipals(identity.ID))
	for _, group := range identity.Groups {
		principals = append(principals, pki.BuildGroupID(r.members.Members[identity.Member].TrustDomain, group))
	}
	return principals
}

// termCursor is a query's position in the entries of one term.
type termCursor struct {
	term   string
	scopes []string
	isLast bool
}

// scanGrantedScopes is scanScope on tableNamespace. Unless terms is nil, it may omit the records that have none.
func (q *queryEvaluator) scanGrantedScopes(terms []string, scope, after string, visit func(key, value []byte) bool) {
	indexSequence := q.getHeadRecord().GranteeIndexSequence
	if indexSequence == 0 || terms == nil {
		q.scanScope(tableNamespace, scope, after, visit)
		return
	}
	q.observeChange(max(indexSequence, q.loadUsage(audit.GetOwner(scope)).GranteeRemovalSequence))
	cursors := make([]*termCursor, len(terms))
	for index, term := range terms {
		cursors[index] = &termCursor{term: term}
	}
	for {
		cursors = slices.DeleteFunc(cursors, func(cursor *termCursor) bool { return !q.advanceCursor(cursor, scope, after) })
		if len(cursors) == 0 {
			return
		}
		after = slices.MinFunc(cursors, func(first, second *termCursor) int {
			return strings.Compare(first.scopes[0], second.scopes[0])
		}).scopes[0]
		key := buildKey(tableNamespace, after)
		value := q.getBytes(key)
		if value == nil {
			q.reportMissingRecord(key)
		}
		if value == nil || !visit(key, value) {
			return
		}
	}
}

// advanceCursor moves cursor to its first entry in scope that follows after, and reports whether there is one.
func (q *queryEvaluator) advanceCursor(cursor *termCursor, scope, after string) bool {
	if len(cursor.scopes) > 0 && cursor.scopes[0] == after {
		cursor.scopes = cursor.scopes[1:]
	}
	if len(cursor.scopes) == 0 && !cursor.isLast {
		prefix := buildGranteePrefix(cursor.term)
		q.scanScopeUnder(prefix, scope, after, func(key, _ []byte) bool {
			cursor.scopes = append(cursor.scopes, string(key[len(prefix):]))
			return len(cursor.scopes) < granteeBatchSize
		})
		cursor.isLast = len(cursor.scopes) < granteeBatchSize
	}
	return len(cursor.scopes) > 0
}
