package restore

import (
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// maxConfirmedChangeCount bounds the changes of one wire.ConfirmTrust, and is part of the replicated rules.
const maxConfirmedChangeCount = 128

// IsValidConfirmation reports whether company may send statement after the restore. Its work is
// bounded: it has one pair of wrapping keys and one namespace at most.
func IsValidConfirmation(company string, statement *wire.TrustStatement) bool {
	keyCount := 0
	for _, change := range statement.Changes {
		if change.Company != company || IsSuspension(change) || change.Namespace != statement.Changes[0].Namespace {
			return false
		}
		if change.Key != nil {
			keyCount++
		}
	}
	return keyCount <= 2 && len(statement.Changes) <= maxConfirmedChangeCount
}

// SplitConfirmation divides a company's changes into statements for which IsValidConfirmation holds. Only the last
// one, which has the wrapping keys, confirms, so every withdrawal is in effect before the company regains access.
func SplitConfirmation(changes []*wire.TrustChange) (statements []*wire.TrustStatement) {
	changes = slices.Clone(changes)
	slices.SortStableFunc(changes, func(a, b *wire.TrustChange) int { return strings.Compare(a.Namespace, b.Namespace) })
	final := &wire.TrustStatement{IsConfirmation: true}
	var current *wire.TrustStatement
	for _, change := range changes {
		if change.Key != nil {
			final.Changes = append(final.Changes, change)
			continue
		}
		if current == nil || len(current.Changes) == maxConfirmedChangeCount ||
			current.Changes[0].Namespace != change.Namespace {
			current = &wire.TrustStatement{}
			statements = append(statements, current)
		}
		current.Changes = append(current.Changes, change)
	}
	return append(statements, final)
}
