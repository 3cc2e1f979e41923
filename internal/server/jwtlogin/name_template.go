package jwtlogin

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

var placeholderPattern = regexp.MustCompile(`\{([^{}]+)\}`)

// nameTemplate is a workload name with claim names in braces. Different claim values always yield
// different names: a "/" separates any two claims, and only the last claim may contain one.
type nameTemplate struct {
	// literals has the text before each claim, and the text after the last.
	literals, claimNames []string
	// pattern matches every name that the template can yield.
	pattern *regexp.Regexp
}

func parseNameTemplate(text string) (*nameTemplate, error) {
	if err := pki.CheckName(pki.RoleWorkload, placeholderPattern.ReplaceAllString(text, "CLAIM")); err != nil {
		return nil, err
	}
	t := &nameTemplate{literals: placeholderPattern.Split(text, -1)}
	expression := "^" + regexp.QuoteMeta(t.literals[0])
	for index, match := range placeholderPattern.FindAllStringSubmatch(text, -1) {
		valueExpression, nextLiteral := ".+", t.literals[index+1]
		if isLast := index+2 == len(t.literals); !isLast {
			if !strings.Contains(nextLiteral, "/") {
				return nil, fmt.Errorf(`%q needs a "/" between %s and the next claim, or different values could yield one name`, text, match[0])
			}
			valueExpression = "[^/]+"
		}
		t.claimNames = append(t.claimNames, match[1])
		expression += valueExpression + regexp.QuoteMeta(nextLiteral)
	}
	t.pattern = regexp.MustCompile(expression + "$")
	return t, nil
}

// buildName returns a valid name of the workload role, so never one under /heptad or with "..".
func (t *nameTemplate) buildName(claims claimSet) (string, error) {
	name := t.literals[0]
	for index, claimName := range t.claimNames {
		value, err := claims.escapeValue(claimName, claims.findClaim(claimName))
		if err != nil {
			return "", err
		}
		if index+1 < len(t.claimNames) && strings.Contains(value, "/") {
			return "", fmt.Errorf(`the claim %q has a "/", which only the last claim of the workload name may have`, claimName)
		}
		name += value + t.literals[index+1]
	}
	if err := pki.CheckName(pki.RoleWorkload, name); err != nil {
		return "", fmt.Errorf("the claims yield no workload name: %w", err)
	}
	return name, nil
}

// isMoreSpecific decides which of two templates owns a name that both match: the one with the longer
// constant prefix, or else with more constant text. In a tie neither does.
func (t *nameTemplate) isMoreSpecific(other *nameTemplate) bool {
	return cmp.Or(
		cmp.Compare(len(t.literals[0]), len(other.literals[0])),
		cmp.Compare(len(strings.Join(t.literals, "")), len(strings.Join(other.literals, ""))),
	) > 0
}
