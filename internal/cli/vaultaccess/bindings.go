package vaultaccess

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/ryanuber/go-glob"

	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// A templated policy depends on claims, which a grant cannot. So those claims become part of the workload's name, and
// each combination of their values, a binding, gets its own grants. A binding of only the first claims names an ID
// prefix, and gets what holds for every value of the others.

const aliasExpressionPrefix = "identity.entity.aliases."

// maxBindingCount bounds the bindings that the bound claims of one role yield.
const maxBindingCount = 100_000

// workloadTemplate is the names of a role's workloads.
type workloadTemplate struct {
	*role
	// claimOrder follows the role's name. Its first templateClaimCount claims occur in templates.
	claimOrder         []string
	templateClaimCount int
	// templatedRules can match a key of the mounts.
	templatedRules []*vaultpolicy.Rule
}

// splitExpression returns the auth method and the field of an alias's expression.
func splitExpression(expression string) (accessor, field string) {
	if rest, isAlias := strings.CutPrefix(expression, aliasExpressionPrefix); isAlias {
		accessor, field, _ = strings.Cut(rest, ".")
	}
	return accessor, field
}

// findClaimName returns the claim that is the value of expression, or "".
func (r *role) findClaimName(expression string) string {
	if accessor, field := splitExpression(expression); accessor == r.mount.Accessor {
		return r.claimNames[field]
	}
	return ""
}

// buildWorkloadTemplate puts the claims first that the most rules use.
func (i *Installation) buildWorkloadTemplate(r *role) *workloadTemplate {
	template, useCounts := &workloadTemplate{role: r}, map[string]int{}
	for _, rule := range i.buildACL(r.policyNames, template.buildResolver(nil)).ListRules() {
		expressions := rule.ListExpressions()
		if len(expressions) > 0 {
			template.templatedRules = append(template.templatedRules, rule)
		}
		for _, expression := range expressions {
			if name := r.findClaimName(expression); name != "" {
				useCounts[name]++
			}
		}
	}
	template.claimOrder = slices.SortedFunc(maps.Keys(useCounts), func(first, second string) int {
		return cmp.Or(cmp.Compare(useCounts[second], useCounts[first]), strings.Compare(first, second))
	})
	template.templateClaimCount = len(useCounts)
	for _, name := range r.nameClaims {
		if useCounts[name] == 0 {
			template.claimOrder = append(template.claimOrder, name)
		}
	}
	if len(useCounts) == 0 {
		template.claimOrder = append(template.claimOrder, r.extraNameClaims...)
	}
	return template
}

// formatTemplate returns the field workload of the role's login rules.
func (t *workloadTemplate) formatTemplate() string {
	text := t.getWorkloadName()
	for _, name := range t.claimOrder {
		text += "/{" + name + "}"
	}
	return text
}

// buildName returns the name of the workload with values for its first claims, or the prefix of all such.
func (t *workloadTemplate) buildName(values []string) string {
	name := t.getWorkloadName()
	for _, value := range values {
		name += "/" + pki.EscapeName(value)
	}
	if len(values) < len(t.claimOrder) {
		name += "/"
	}
	return name
}

// parseName is the inverse of buildName. It takes any name or prefix that starts with the role's.
func (t *workloadTemplate) parseName(name string) (values []string) {
	rest := strings.Trim(strings.TrimPrefix(name, t.getWorkloadName()), "/")
	if rest == "" {
		return nil
	}
	values = strings.SplitN(pki.UnescapeName(rest), "/", len(t.claimOrder))
	if strings.HasSuffix(name, "/") && len(values) == len(t.claimOrder) { // It is only the start of the last value.
		return values[:len(values)-1]
	}
	return values
}

// buildResolver takes the values of the first claims.
func (t *workloadTemplate) buildResolver(values []string) vaultpolicy.Resolver {
	return func(expression string) vaultpolicy.Value {
		accessor, field := splitExpression(expression)
		name := t.findClaimName(expression)
		index := slices.Index(t.claimOrder, name)
		switch constant, isConstant := t.constants[field]; {
		case accessor != "" && accessor != t.mount.Accessor && !t.linkedAccessors[accessor]:
			return vaultpolicy.Value{Kind: vaultpolicy.ValueAbsent}
		case accessor == t.mount.Accessor && isConstant:
			return vaultpolicy.Value{Kind: vaultpolicy.ValueKnown, Text: constant}
		case index >= 0 && index < len(values):
			return vaultpolicy.Value{Kind: vaultpolicy.ValueKnown, Text: values[index]}
		case t.claims[name].isSegment || (index >= 0 && index < len(t.claimOrder)-1): // The issuer refuses a slash there.
			return vaultpolicy.Value{Kind: vaultpolicy.ValueSegment}
		default:
			return vaultpolicy.Value{Kind: vaultpolicy.ValueAny}
		}
	}
}

// listUnknownExpressions returns those of rule that are neither a constant nor a claim.
func (t *workloadTemplate) listUnknownExpressions(rule *vaultpolicy.Rule) []string {
	return slices.DeleteFunc(rule.ListExpressions(), func(expression string) bool {
		return t.findClaimName(expression) != "" || t.buildResolver(nil)(expression).Kind == vaultpolicy.ValueKnown
	})
}

func (c claim) isEnumerable() bool { return len(c.patterns) > 0 && !c.hasGlob }

func (c claim) admitsValue(value string) bool {
	return len(c.patterns) == 0 || slices.ContainsFunc(c.patterns, func(pattern string) bool {
		return pattern == value || (c.hasGlob && glob.Glob(pattern, value))
	})
}

// hasOpenClaim reports whether a template uses a claim whose values the role does not list.
func (t *workloadTemplate) hasOpenClaim() bool {
	return slices.ContainsFunc(t.claimOrder[:t.templateClaimCount], func(name string) bool {
		return !t.claims[name].isEnumerable()
	})
}

// valueFinder returns the values of a rule's expressions that occur in the names of keys.
type valueFinder func(rule *vaultpolicy.Rule, resolve vaultpolicy.Resolver) []map[string]string

// listBindings returns, shortest first, the bindings that the role's bound claims and the existing keys yield.
func (t *workloadTemplate) listBindings(findValues valueFinder) [][]string {
	bindings := map[string][]string{}
	t.addBindings(bindings, nil, nil)
	for _, rule := range t.templatedRules {
		if !t.hasOpenClaim() {
			break
		}
		for _, valuesByExpression := range findValues(rule, t.buildResolver(nil)) {
			found := map[string]string{}
			for expression, value := range valuesByExpression {
				found[t.findClaimName(expression)] = value
			}
			t.addBindings(bindings, nil, found)
		}
	}
	return slices.SortedFunc(maps.Values(bindings), func(first, second []string) int {
		return cmp.Or(cmp.Compare(len(first), len(second)), slices.Compare(first, second))
	})
}

// addBindings extends values as far as found, which maps claims to values, and the role's bound claims reach.
func (t *workloadTemplate) addBindings(bindings map[string][]string, values []string, found map[string]string) {
	var candidates []string
	if len(values) < t.templateClaimCount {
		name := t.claimOrder[len(values)]
		if value, isFound := found[name]; isFound {
			if !t.claims[name].admitsValue(value) {
				return
			}
			candidates = []string{value}
		} else if t.claims[name].isEnumerable() {
			candidates = t.claims[name].patterns
		}
	}
	if len(candidates) == 0 {
		name := t.buildName(values)
		if pki.CheckName(pki.RoleWorkload, strings.TrimSuffix(name, "/")) == nil {
			bindings[name] = values
		}
	}
	for _, value := range candidates {
		// A slash in any other than the last claim would name another binding's workload.
		isNameable := len(values) == len(t.claimOrder)-1 || !strings.Contains(value, "/")
		isReversible := pki.UnescapeName(pki.EscapeName(value)) == value && !strings.HasSuffix(value, "/")
		if isNameable && isReversible && strings.TrimSpace(value) == value && len(bindings) < maxBindingCount {
			t.addBindings(bindings, append(slices.Clip(values), value), found)
		}
	}
}
