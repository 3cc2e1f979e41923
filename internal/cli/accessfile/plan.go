package accessfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Plan is the difference between a file and the cluster.
type Plan struct {
	CreatedNamespaces []string             `json:"created_namespaces,omitempty"`
	AddedGrants       []client.ScopedGrant `json:"added_grants,omitempty"`
	ChangedGrants     []GrantChange        `json:"changed_grants,omitempty"`
	RemovedGrants     []client.ScopedGrant `json:"removed_grants,omitempty"`
	// IncompleteGrants match the file, but their grantees cannot decrypt every value that they may read.
	IncompleteGrants []client.ScopedGrant `json:"incomplete_grants,omitempty"`
	// KeptGrants are those in the cluster that the file omits and the plan does not remove.
	KeptGrants []client.ScopedGrant `json:"kept_grants,omitempty"`
	// ExpiredGrants are those in the file whose expiry time has passed.
	ExpiredGrants []client.ScopedGrant `json:"expired_grants,omitempty"`
	// OnProgress is as in client.AccessChange.
	OnProgress func(finishedCount, totalCount int) `json:"-"`
	// uncheckedGrants match the file and have no stored flag IsIncomplete. AddIncompleteGrants searches them for gaps.
	uncheckedGrants []client.ScopedGrant
}

// GrantChange replaces a grant's permission or expiry time.
type GrantChange struct {
	client.ScopedGrant
	Previous client.Grant `json:"previous"`
}

// BuildPlan returns what makes current match the file at now. A grant that has expired in the file is removed, and one
// that the file omits only with removesOmitted. Each error names a line of the file.
func (f *File) BuildPlan(current Access, removesOmitted bool, now time.Time) (*Plan, error) {
	plan, hasNamespace := &Plan{}, map[string]bool{"": true}
	for _, namespace := range current.Namespaces {
		hasNamespace[namespace] = true
	}
	for _, namespace := range f.Namespaces {
		if !hasNamespace[namespace] {
			plan.CreatedNamespaces = append(plan.CreatedNamespaces, namespace)
		}
		hasNamespace[namespace] = true
	}
	currentByID := make(map[grantID]client.ScopedGrant, len(current.Grants))
	for _, grant := range current.Grants {
		currentByID[getGrantID(grant)] = grant
		switch _, isInFile := f.grantLines[getGrantID(grant)]; {
		case isInFile:
		case removesOmitted:
			plan.RemovedGrants = append(plan.RemovedGrants, grant)
		default:
			plan.KeptGrants = append(plan.KeptGrants, grant)
		}
	}
	for _, grant := range f.Grants {
		switch previous, isPresent := currentByID[getGrantID(grant)]; {
		case !grant.ExpiryTime.IsZero() && !grant.ExpiryTime.After(now):
			plan.ExpiredGrants = append(plan.ExpiredGrants, grant)
			if isPresent {
				plan.RemovedGrants = append(plan.RemovedGrants, previous)
			}
		case !isPresent:
			plan.AddedGrants = append(plan.AddedGrants, grant)
		case previous.Permission != grant.Permission || !previous.ExpiryTime.Equal(grant.ExpiryTime):
			plan.ChangedGrants = append(plan.ChangedGrants, GrantChange{ScopedGrant: grant, Previous: previous.Grant})
		case previous.IsIncomplete:
			plan.IncompleteGrants = append(plan.IncompleteGrants, grant)
		default:
			plan.uncheckedGrants = append(plan.uncheckedGrants, grant)
		}
	}
	return plan, f.checkAddedGrants(plan.AddedGrants, current.Grants, hasNamespace)
}

// checkAddedGrants finds, before any change, what the cluster would refuse after some, or would misread.
func (f *File) checkAddedGrants(added, current []client.ScopedGrant, hasNamespace map[string]bool) error {
	var errs lineErrors
	grantCounts := map[string]int{}
	for _, grant := range current {
		grantCounts[grant.Scope]++
	}
	for _, grant := range added {
		line, namespace := f.grantLines[getGrantID(grant)], GetNamespace(grant.Scope)
		company, _ := f.companies.findGranteeCompany(grant.Grantee) // Parse has checked it.
		grantCounts[grant.Scope]++
		switch {
		case !hasNamespace[namespace]:
			errs.addError(line, fmt.Errorf("the namespace %s does not exist; list it in namespaces to create it", namespace))
		case LooksLikePattern(grant.Scope):
			errs.addError(line, NewPatternError(grant.Scope))
		case hasOuterSpace(f.companies.ShortenGrantee(grant.Grantee)):
			errs.addError(line, fmt.Errorf("the grantee %q has a segment with outer white space",
				f.companies.ShortenGrantee(grant.Grantee)))
		case !company.IsVoter:
			errs.addError(line, fmt.Errorf("the grantee's company, %s, is not a voting member", company.Name))
		case grantCounts[grant.Scope] == wire.MaxPrincipalCount+1:
			errs.addError(line, fmt.Errorf("%s would have more than %d grants before any removal; grant it to a group or an ID prefix",
				grant.Scope, wire.MaxPrincipalCount))
		}
	}
	return errors.Join(errs...)
}

// NewPatternError returns the refusal of a scope for which LooksLikePattern holds.
func NewPatternError(scope string) error {
	return fmt.Errorf("the scope %q would be taken literally: end a prefix with \"/\", without a wildcard or outer white "+
		"space; if a key has that name, first grant it with `heptad namespace grant --literal`", scope)
}

// LooksLikePattern reports whether scope has the syntax of a Vault policy's wildcard, or white space that a reviewer
// does not see. Such scopes are valid names, so a file may keep a grant that the cluster has.
func LooksLikePattern(scope string) bool {
	return strings.Contains(scope, "*") || slices.Contains(strings.Split(scope, "/"), "+") || hasOuterSpace(scope)
}

func hasOuterSpace(path string) bool {
	isPadded := func(segment string) bool { return strings.TrimSpace(segment) != segment }
	return slices.ContainsFunc(strings.Split(path, "/"), isPadded)
}

// CountChanges returns the number of namespaces and grants that the plan changes.
func (p *Plan) CountChanges() int {
	return len(p.CreatedNamespaces) + len(p.AddedGrants) + len(p.ChangedGrants) + len(p.IncompleteGrants) +
		len(p.RemovedGrants)
}

// BuildChange returns the plan as an argument of client.Session.ChangeAccess.
func (p *Plan) BuildChange(batchTimeout time.Duration) client.AccessChange {
	change := client.AccessChange{CreateNamespaces: p.CreatedNamespaces, RemoveGrants: p.RemovedGrants, BatchTimeout: batchTimeout}
	change.SetGrants, change.CompleteGrants = slices.Clone(p.AddedGrants), p.IncompleteGrants
	change.OnProgress = p.OnProgress
	for _, changed := range p.ChangedGrants {
		change.SetGrants = append(change.SetGrants, changed.ScopedGrant)
	}
	return change
}
