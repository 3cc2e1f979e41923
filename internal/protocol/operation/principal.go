package operation

import (
	"iter"
	"strings"
)

// HasUnblockedPrincipal reports whether one of principals is in trustDomain, and neither equals nor lies
// under an entry of blocked. Both lists are sorted, so one pass over them suffices.
func HasUnblockedPrincipal(trustDomain string, principals iter.Seq[string], blocked []string) bool {
	domainPrefix := "spiffe://" + trustDomain + "/"
	// block is the last entry so far that lies under no other. No earlier one can cover a later principal.
	var block string
	for principal := range principals {
		if !strings.HasPrefix(principal, domainPrefix) {
			continue
		}
		for ; len(blocked) > 0 && blocked[0] <= principal; blocked = blocked[1:] {
			if !CoversPrincipal(block, blocked[0]) {
				block = blocked[0]
			}
		}
		if !CoversPrincipal(block, principal) {
			return true
		}
	}
	return false
}

// CoversPrincipal reports whether outer equals inner, or is an ID prefix of it.
func CoversPrincipal(outer, inner string) bool {
	return outer == inner || strings.HasSuffix(outer, "/") && strings.HasPrefix(inner, outer)
}
