package jwtlogin

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// groupTemplate is a group name with at most one claim name in braces.
type groupTemplate struct{ prefix, claimName, suffix string }

func parseGroupTemplate(text string) (groupTemplate, error) {
	template := groupTemplate{prefix: text}
	if match := placeholderPattern.FindStringSubmatchIndex(text); match != nil {
		template = groupTemplate{prefix: text[:match[0]], claimName: text[match[2]:match[3]], suffix: text[match[1]:]}
	}
	if placeholderPattern.MatchString(template.suffix) {
		return groupTemplate{}, fmt.Errorf("%q has several claims, expected at most one", text)
	}
	return template, pki.CheckGroupName(placeholderPattern.ReplaceAllString(text, "CLAIM"))
}

// buildNames returns one group for each element of the claim. It skips an element that yields no valid name,
// which no grant or block can name either. It fails if the groups are unknown, because one of them may be blocked.
func (t groupTemplate) buildNames(claims claimSet) (names []string, err error) {
	if t.claimName == "" {
		return []string{t.prefix}, nil
	}
	if claims.isDistributed(t.claimName) {
		return nil, fmt.Errorf("the rule's groups use the claim %q, which the JWT only names in _claim_names; "+
			"have the provider send fewer groups", t.claimName)
	}
	claim := claims.findClaim(t.claimName)
	switch claim.(type) {
	case []any, string, json.Number:
	default:
		return nil, fmt.Errorf("the rule's groups need the claim %q as an array, a string or a number; "+
			"request its scope, and give a subject without groups one at the provider", t.claimName)
	}
	for _, element := range listElements(claim) {
		value, err := claims.escapeValue(t.claimName, element)
		name := t.prefix + strings.TrimPrefix(value, "/") + t.suffix // Keycloak's groups are absolute paths.
		if err == nil && pki.CheckGroupName(name) == nil {
			names = append(names, name)
		}
	}
	return names, claims.checkEmailVerified(t.claimName)
}

// buildGroups returns the sorted groups that the rule gives a token with claims.
func (r *rule) buildGroups(claims claimSet) (groups []string, err error) {
	for _, template := range r.groupTemplates {
		names, err := template.buildNames(claims)
		if err != nil {
			return nil, err
		}
		if template.claimName != "" && r.settings.AllowedGroups != nil {
			names = slices.DeleteFunc(names, func(name string) bool { return !r.allowsGroup(name) })
		}
		groups = append(groups, names...)
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	// Dropping the excess could drop a blocked group.
	if err := pki.CheckGroups(groups); err != nil {
		return nil, fmt.Errorf("the JWT yields %w; select some with allowed_groups", err)
	}
	return groups, nil
}

func (r *rule) allowsGroup(name string) bool {
	return slices.ContainsFunc(r.settings.AllowedGroups, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pki.EscapeName(pattern), "*")
		return name == prefix || (isPrefix && strings.HasPrefix(name, prefix))
	})
}

// listOmittedGroups returns the groups that login lacks, and that a rule of its provider yields without allowed_groups.
// So neither that setting nor the choice of a role escapes a block.
func (v *Verifier) listOmittedGroups(applied *rule, login *Login) (omitted []string) {
	for _, other := range v.rules {
		if !applied.hasSameProvider(other) || !other.mayMatchSubject(login.claims, applied.canShareNames(other)) {
			continue
		}
		for _, template := range other.groupTemplates {
			names, err := template.buildNames(login.claims)
			if err != nil {
				return []string{pki.AnyGroup}
			}
			omitted = append(omitted, names...)
		}
	}
	slices.Sort(omitted)
	isIncluded := func(name string) bool { return slices.Contains(login.Groups, name) }
	return slices.DeleteFunc(slices.Compact(omitted), isIncluded)
}

// mayMatchSubject reports whether claims satisfy the rule's bound claims. A subject can leave a claim out of its token,
// so an absent one counts as satisfied if the rule yields the same workload.
func (r *rule) mayMatchSubject(claims claimSet, isSameWorkload bool) bool {
	for name := range r.settings.BoundClaims {
		isUnknown := claims.findClaim(name) == nil || claims.isDistributed(name)
		if claims.checkClaim(name, r.settings) != nil && (!isUnknown || !isSameWorkload) {
			return false
		}
	}
	return true
}
