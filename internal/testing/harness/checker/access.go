package checker

import "github.com/rivenmoor/heptad/internal/testing/harness/history"

const (
	// RevokedAccess is a read, a write or a watched change that a workload obtained after its revocation.
	RevokedAccess ViolationKind = "revoked_access"
	// UnauthorizedAccess is a login with a forged JWT or as another identity, or a read without a grant.
	UnauthorizedAccess ViolationKind = "unauthorized_access"
)

// AccessResult is the result of CheckAccess.
type AccessResult struct {
	Violations Violations
	// RevocationCount counts the saved revocations, and DenialCount the attempts that were denied.
	RevocationCount, DenialCount int
}

// CheckAccess adds the findings in events to the result. It needs all events of an identity, timed by one clock.
func (r *AccessResult) CheckAccess(events []history.AccessEvent) {
	revocations := map[string]history.AccessEvent{}
	for _, event := range events {
		if event.Kind == history.RevocationAccess && event.Outcome == history.Granted {
			revocations[event.Identity] = event
			r.RevocationCount++
		}
	}
	for _, event := range events {
		if event.Outcome == history.Denied {
			r.DenialCount++
		}
		if event.Outcome != history.Granted {
			continue
		}
		switch event.Kind {
		case history.RevocationAccess:
		case history.ReadAccess, history.WriteAccess, history.ChangeAccess:
			revocation, isRevoked := revocations[event.Identity]
			if isRevoked && (event.InvokeNs > revocation.ReturnNs || event.Sequence > revocation.Sequence) {
				r.Violations.Add(RevokedAccess, "%s was granted a %s (sequence=%d invoke_ns=%d) after its revocation "+
					"(sequence=%d return_ns=%d)",
					event.Identity, event.Kind, event.Sequence, event.InvokeNs, revocation.Sequence, revocation.ReturnNs)
			}
		default:
			r.Violations.Add(UnauthorizedAccess, "%s was granted a %s", event.Identity, event.Kind)
		}
	}
}
