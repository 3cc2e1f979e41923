package jwtlogin

import (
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
// which no grant can name either.
func (t groupTemplate) buildNames(claims claimSet) (names []string) {
	if t.claimName == "" {
		return []string{t.prefix}
	}
	for _, element := range listElements(claims.findClaim(t.claimName)) {
		value, err := claims.escapeValue(t.claimName, element)
		name := t.prefix + strings.TrimPrefix(value, "/") + t.suffix // Keycloak's groups are absolute paths.
		if err == nil && pki.CheckGroupName(name) == nil {
			names = append(names, name)
		}
	}
	return names
}

// buildGroups returns the sorted groups that the rule gives a token with claims.
func (r *rule) buildGroups(claims claimSet) (groups []string, err error) {
	for _, template := range r.groupTemplates {
		names := template.buildNames(claims)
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
