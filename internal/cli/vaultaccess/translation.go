package vaultaccess

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/vaultpolicy"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
)

// policySeparator joins the names of the policies that share one group.
const policySeparator = "+"

// Translation is the identities that replace an installation's policies and roles.
type Translation struct {
	*Installation
	Logins   []config.JWTLogin
	AppRoles []client.AppRole

	translator *vaultpolicy.Translator
	// groups and workloads map the name of each grantee to its access.
	groups, workloads map[string]*grantee
	templates         []*migratedRole
	omittedRoles      []*role
	foundValues       map[valueSearchID][]map[string]string
}

type grantee struct {
	policyNames []string
	grants      vaultpolicy.Grants
}

type migratedRole struct {
	*workloadTemplate
	groups   []string
	bindings [][]string
}

type valueSearchID struct {
	rule  *vaultpolicy.Rule
	kinds string
}

// Translate adds to i.Errors and i.Notices, so it is called once.
func (i *Installation) Translate(progress Progress) *Translation {
	t := &Translation{
		Installation: i, translator: &vaultpolicy.Translator{Mounts: i.Mounts}, groups: map[string]*grantee{},
		workloads: map[string]*grantee{}, foundValues: map[valueSearchID][]map[string]string{},
	}
	addItem := progress("Translation", len(i.policies)+len(i.roles))
	for _, name := range slices.Sorted(maps.Keys(i.policies)) {
		t.translatePolicy(name)
		addItem()
	}
	for _, r := range i.roles {
		t.translateRole(r)
		addItem()
	}
	return t
}

func (t *Translation) translatePolicy(name string) {
	rules := t.buildACL([]string{name}, nil).ListRules()
	var otherLines []int
	for _, rule := range t.policies[name].Rules {
		switch {
		case !slices.Contains(rules, rule):
			otherLines = append(otherLines, rule.Line)
		case len(rule.Unsupported) > 0:
			t.addError("%s: unsupported: %s", rule, strings.Join(rule.Unsupported, ", "))
		case len(rule.ListExpressions()) > 0:
			t.translator.AddApproximation(rule, vaultpolicy.ApproximationTemplate,
				"the policy's group lacks it; the workloads of each role get it for the values that the role binds, or else "+
					"for those in the names of existing keys")
		}
	}
	if len(otherLines) > 0 && name != defaultPolicyName {
		t.addNotice("policy %q, lines %v: these paths are outside the mounts, and are not migrated", name, otherLines)
	}
	t.addGroup([]string{name})
}

// buildGroupName returns the group of a sorted set of policies.
func buildGroupName(policyNames []string) string {
	text := strings.Join(policyNames, policySeparator)
	name := namePrefix + pki.EscapeName(text)
	isUnique := strings.Count(text, policySeparator) == len(policyNames)-1 && pki.UnescapeName(name) == namePrefix+text
	if isUnique && pki.CheckGroupName(name) == nil {
		return name
	}
	return fmt.Sprintf("vault-digest/%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", policyNames)))
}

func (t *Translation) addGroup(policyNames []string) (name string) {
	if name = buildGroupName(policyNames); t.groups[name] == nil {
		t.groups[name] = &grantee{policyNames: policyNames, grants: t.translator.Translate(t.buildACL(policyNames, nil))}
	}
	return name
}

func (t *Translation) translateRole(r *role) {
	if slices.Contains(r.policyNames, rootPolicyName) {
		r.unsupported = append(r.unsupported, "the policy root")
	}
	if len(r.unsupported) > 0 {
		t.addError("%s: unsupported: %s", r, strings.Join(r.unsupported, "; "))
		t.omittedRoles = append(t.omittedRoles, r)
		return
	}
	migrated := &migratedRole{workloadTemplate: t.buildWorkloadTemplate(r)}
	t.templates = append(t.templates, migrated)
	for _, rule := range migrated.templatedRules {
		if expressions := migrated.listUnknownExpressions(rule); len(expressions) > 0 {
			t.addError("%s: unsupported for auth/%s: the templates %q", rule, r.mount.path, expressions)
		}
	}
	migrated.bindings = migrated.listBindings(t.findValues)
	// A group has no values, so it assumes that every template may apply.
	isTemplated := slices.ContainsFunc(t.buildACL(r.policyNames, nil).ListRules(), func(rule *vaultpolicy.Rule) bool {
		return len(rule.ListExpressions()) > 0
	})
	if isTemplated {
		t.addWorkloads(migrated)
	} else {
		migrated.groups = t.selectGroups(r.policyNames)
	}
	if r.appRole != nil {
		r.appRole.Workload, r.appRole.Groups = r.getWorkloadName(), migrated.groups
		t.AppRoles = append(t.AppRoles, *r.appRole)
	}
	for _, login := range r.logins {
		login.Workload, login.Groups = migrated.formatTemplate(), migrated.groups
		t.Logins = append(t.Logins, login)
	}
}

// addWorkloads gives each binding the grants that no shorter one gives it.
func (t *Translation) addWorkloads(r *migratedRole) {
	for _, values := range r.bindings {
		grants := t.translator.Translate(t.buildACL(r.policyNames, r.buildResolver(values)))
		for length := range values {
			if outer := t.workloads[r.buildName(values[:length])]; outer != nil {
				grants = grants.Subtract(outer.grants)
			}
		}
		t.workloads[r.buildName(values)] = &grantee{grants: grants}
	}
}

// selectGroups returns one group per policy if their grants add up to those of the set. In Vault, a rule of one policy
// can override another's, or complete it. Such a set gets one group of its own.
func (t *Translation) selectGroups(policyNames []string) (groups []string) {
	var relevantNames []string
	var acls []*vaultpolicy.ACL
	sum, hasOverride := vaultpolicy.Grants{}, false
	for _, policy := range t.listPolicies(policyNames) {
		acl := t.buildACL([]string{policy.Name}, nil)
		if len(acl.ListRules()) == 0 && policy.Name == defaultPolicyName {
			continue
		}
		groups = append(groups, t.addGroup([]string{policy.Name}))
		if len(acl.ListRules()) == 0 {
			continue
		}
		hasOverride = hasOverride || slices.ContainsFunc(acls, func(other *vaultpolicy.ACL) bool {
			return acl.CanReduce(other) || other.CanReduce(acl)
		})
		relevantNames, acls = append(relevantNames, policy.Name), append(acls, acl)
		sum.Add(t.groups[groups[len(groups)-1]].grants)
	}
	isSeparable := !hasOverride && pki.CheckGroups(groups) == nil
	if isSeparable && len(relevantNames) > 1 {
		isSeparable = len(t.translator.Translate(t.buildACL(relevantNames, nil)).Subtract(sum)) == 0
	}
	if isSeparable {
		return groups
	}
	return []string{t.addGroup(relevantNames)}
}

// findValues is a valueFinder. Many roles share a policy, and each search visits every key.
func (t *Translation) findValues(rule *vaultpolicy.Rule, resolve vaultpolicy.Resolver) []map[string]string {
	id := valueSearchID{rule: rule}
	for _, expression := range rule.ListExpressions() {
		id.kinds += fmt.Sprint(resolve(expression).Kind)
	}
	if _, isKnown := t.foundValues[id]; !isKnown {
		t.foundValues[id] = nil
		for _, mount := range t.Mounts {
			t.foundValues[id] = append(t.foundValues[id], rule.FindValues(mount, resolve)...)
		}
	}
	return t.foundValues[id]
}
