package restore

import (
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
