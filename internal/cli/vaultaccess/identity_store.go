package vaultaccess

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Vault adds the policies of a login's entity and of its groups to those of the role. They can also deny.

type identityAlias struct {
	MountAccessor string `json:"mount_accessor"`
	Name          string `json:"name"`
}

type identityEntity struct {
	Name       string          `json:"name"`
	Policies   []string        `json:"policies"`
	GroupIDs   []string        `json:"group_ids"`
	Aliases    []identityAlias `json:"aliases"`
	IsDisabled bool            `json:"disabled"`
}

type identityGroup struct {
	Name      string        `json:"name"`
	Policies  []string      `json:"policies"`
	ParentIDs []string      `json:"parent_group_ids"`
	Alias     identityAlias `json:"alias"`
}

type loginEnforcement struct {
	Accessors []string `json:"auth_method_accessors"`
	Types     []string `json:"auth_method_types"`
	EntityIDs []string `json:"identity_entity_ids"`
	GroupIDs  []string `json:"identity_group_ids"`
}

// identityStore applies Vault's entities and groups to the roles.
type identityStore struct {
	*Installation
	groups          map[string]identityGroup
	rolesByAccessor map[string][]*role
	// appliedPolicies holds the auth methods and policies for which applyPolicies has run.
	appliedPolicies map[[2]string]bool
}

func (s Source) readIdentityStore(ctx context.Context, installation *Installation) error {
	entities, err := fetchAll[identityEntity](ctx, s, "identity/entity/id")
	if err != nil {
		return err
	}
	store := &identityStore{
		Installation: installation, rolesByAccessor: map[string][]*role{}, appliedPolicies: map[[2]string]bool{},
	}
	if store.groups, err = fetchAll[identityGroup](ctx, s, "identity/group/id"); err != nil {
		return err
	}
	enforcements, err := fetchAll[loginEnforcement](ctx, s, "identity/mfa/login-enforcement")
	if err != nil {
		return err
	}
	linkedAccessors := map[string]map[string]bool{}
	for _, r := range installation.roles {
		accessor := r.mount.Accessor
		if store.rolesByAccessor[accessor] = append(store.rolesByAccessor[accessor], r); linkedAccessors[accessor] == nil {
			linkedAccessors[accessor] = map[string]bool{}
		}
		r.linkedAccessors = linkedAccessors[accessor]
	}
	for _, id := range slices.Sorted(maps.Keys(entities)) {
		store.applyEntity(entities[id], linkedAccessors)
	}
	for _, id := range slices.Sorted(maps.Keys(store.groups)) {
		group := store.groups[id]
		store.applyPolicies(fmt.Sprintf("identity group %q", group.Name), group.Alias, store.listGroupPolicies([]string{id}))
	}
	for _, name := range slices.Sorted(maps.Keys(enforcements)) {
		store.applyEnforcement(name, enforcements[name], entities)
	}
	return nil
}

// listGroupPolicies includes those of the groups' ancestors.
func (s *identityStore) listGroupPolicies(groupIDs []string) (policyNames []string) {
	for _, id := range s.listAncestors(groupIDs) {
		policyNames = append(policyNames, s.groups[id].Policies...)
	}
	return policyNames
}

// listAncestors includes groupIDs.
func (s *identityStore) listAncestors(groupIDs []string) []string {
	ancestors := slices.Clone(groupIDs)
	for index := 0; index < len(ancestors); index++ {
		for _, parentID := range s.groups[ancestors[index]].ParentIDs {
			if !slices.Contains(ancestors, parentID) {
				ancestors = append(ancestors, parentID)
			}
		}
	}
	return ancestors
}

// listRoles returns the roles with which a login can have alias. Vault ignores the case of an alias's name.
func (s *identityStore) listRoles(alias identityAlias) []*role {
	return slices.DeleteFunc(slices.Clone(s.rolesByAccessor[alias.MountAccessor]), func(r *role) bool {
		return r.aliasName != "" && !strings.EqualFold(r.aliasName, alias.Name)
	})
}

func (s *identityStore) applyEntity(entity identityEntity, linkedAccessors map[string]map[string]bool) {
	policyNames := slices.Concat(entity.Policies, s.listGroupPolicies(entity.GroupIDs))
	source := fmt.Sprintf("entity %q", entity.Name)
	for _, alias := range entity.Aliases {
		if linked := linkedAccessors[alias.MountAccessor]; linked != nil {
			for _, other := range entity.Aliases {
				linked[other.MountAccessor] = true
			}
		}
		if entity.IsDisabled {
			for _, r := range s.listRoles(alias) {
				r.unsupported = append(r.unsupported, "the disabled "+source+", which could log in again")
			}
		}
		s.applyPolicies(source, alias, policyNames)
	}
}

// applyPolicies adds the policies of an entity or group to a role that has only that entity. Any other role gets none
// of them, which is safe unless one takes access away.
func (s *identityStore) applyPolicies(source string, alias identityAlias, policyNames []string) {
	if len(policyNames) == 0 {
		return
	}
	roles := s.listRoles(alias)
	if len(roles) > 0 && roles[0].aliasName != "" { // Role IDs that differ only in case share their entity.
		for _, r := range roles {
			r.addPolicies(policyNames)
		}
		return
	}
	for _, name := range policyNames {
		name = normalizePolicyName(name)
		id, extra := [2]string{alias.MountAccessor, name}, s.buildACL([]string{name}, nil)
		if len(roles) == 0 || s.appliedPolicies[id] || len(extra.ListRules()) == 0 {
			continue
		}
		s.appliedPolicies[id] = true
		s.addNotice("the policy %q, which %s adds to logins at auth/%s, is in no login rule", name, source,
			roles[0].mount.path)
		for _, r := range roles {
			if !slices.Contains(r.policyNames, name) && extra.CanReduce(s.buildACL(r.policyNames, nil)) {
				r.unsupported = append(r.unsupported, fmt.Sprintf("the policy %q of %s, which can restrict it", name, source))
			}
		}
	}
}

func (s *identityStore) applyEnforcement(name string, rule loginEnforcement, entities map[string]identityEntity) {
	isEnforced := map[*role]bool{}
	isListed := func(groupID string) bool { return slices.Contains(rule.GroupIDs, groupID) }
	addAliases := func(aliases ...identityAlias) {
		for _, alias := range aliases {
			for _, r := range s.listRoles(alias) {
				isEnforced[r] = true
			}
		}
	}
	for id, entity := range entities {
		if slices.Contains(rule.EntityIDs, id) || slices.ContainsFunc(s.listAncestors(entity.GroupIDs), isListed) {
			addAliases(entity.Aliases...)
		}
	}
	for id, group := range s.groups {
		if slices.ContainsFunc(s.listAncestors([]string{id}), isListed) {
			addAliases(group.Alias)
		}
	}
	for _, r := range s.roles {
		if isEnforced[r] || slices.Contains(rule.Accessors, r.mount.Accessor) || slices.Contains(rule.Types, r.mount.Type) {
			r.unsupported = append(r.unsupported, fmt.Sprintf("the MFA login enforcement %q", name))
		}
	}
}
