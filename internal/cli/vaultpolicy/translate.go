package vaultpolicy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/server/keylist"
)

// Grants maps prefixes, which end with a slash, and keys to the permission that one grantee is given there.
type Grants map[string]client.Permission

// GetPermission returns the sum of the grants that cover target, a prefix or key, with its implied bits.
func (g Grants) GetPermission(target string) (permission client.Permission) {
	for outer := range keylist.IterateCoveringTargets(target) {
		permission |= g[outer]
	}
	return addImplied(permission)
}

// Subtract returns the grants of g that give something beyond other.
func (g Grants) Subtract(other Grants) Grants {
	remaining := maps.Clone(g)
	maps.DeleteFunc(remaining, func(target string, permission client.Permission) bool {
		return permission&^other.GetPermission(target) == 0
	})
	return remaining
}

// Add adds the grants of other to g.
func (g Grants) Add(other Grants) {
	for target, permission := range other {
		g[target] |= permission
	}
}

// ApproximationKind is a way in which grants differ from a rule. Only ApproximationNames gives more than the rule.
type ApproximationKind string

// The kinds.
const (
	ApproximationExpansion  ApproximationKind = "expansion"
	ApproximationSiblings   ApproximationKind = "siblings"
	ApproximationCapability ApproximationKind = "capability"
	ApproximationScope      ApproximationKind = "scope"
	ApproximationTemplate   ApproximationKind = "template"
	ApproximationNames      ApproximationKind = "names"
)

// Approximation is one difference between a rule and its grants. Its message names the first example.
type Approximation struct {
	Rule    *Rule
	Kind    ApproximationKind
	Message string
}

type approximationID struct {
	rule *Rule
	kind ApproximationKind
}

// Translator translates ACLs for a set of mounts, and collects the approximations of all.
type Translator struct {
	Mounts []*Mount

	approximations map[approximationID]string
}

// AddApproximation keeps the first message for each rule and kind.
func (t *Translator) AddApproximation(rule *Rule, kind ApproximationKind, format string, arguments ...any) {
	if t.approximations == nil {
		t.approximations = map[approximationID]string{}
	}
	if id := (approximationID{rule, kind}); t.approximations[id] == "" {
		t.approximations[id] = fmt.Sprintf(format, arguments...)
	}
}

// ListApproximations is ordered by policy and line.
func (t *Translator) ListApproximations() (list []Approximation) {
	for id, message := range t.approximations {
		list = append(list, Approximation{Rule: id.rule, Kind: id.kind, Message: message})
	}
	slices.SortFunc(list, func(first, second Approximation) int {
		return cmp.Or(cmp.Compare(first.Rule.PolicyName, second.Rule.PolicyName),
			cmp.Compare(first.Rule.Line, second.Rule.Line), cmp.Compare(first.Rule.Path, second.Rule.Path),
			cmp.Compare(first.Kind, second.Kind))
	})
	return list
}

// Translate returns grants that allow no operation on a value that acl denies, also on keys that are created later.
// It grants a prefix what holds for every possible key under it, and descends only where more is possible.
func (t *Translator) Translate(acl *ACL) Grants {
	grants := Grants{}
	for _, mount := range t.Mounts {
		walk := &translation{Translator: t, acl: acl, mount: mount, grants: grants}
		if mount.IsEngine() {
			walk.visitEngine()
			continue
		}
		walk.visitDirectory("", &mount.root, mount.openRoot(acl), 0)
		walk.reportLostList("")
	}
	return grants
}

// translation is one pass over a mount.
type translation struct {
	*Translator
	acl    *ACL
	mount  *Mount
	grants Grants
}

// addGrant gives permission on name, unless inherited includes it or name can be no scope. It returns the permission
// that holds there afterwards.
func (t *translation) addGrant(name string, permission, inherited client.Permission) client.Permission {
	if permission&^inherited == 0 {
		return inherited
	}
	target := t.mount.Target + name
	if _, err := client.NormalizeScope(target); err != nil || accessfile.LooksLikePattern(target) {
		return inherited
	}
	t.grants[target] = permission
	return permission | inherited
}

// visitDirectory takes a node that is nil for a prefix without keys.
func (t *translation) visitDirectory(prefix string, node *tree, sections directories, inherited client.Permission) {
	var guaranteed, possible, unnamed KeyCapabilities
	for section := range sections {
		sectionBounds := sections[section].computeBounds()
		guaranteed[section], possible[section] = sectionBounds.guaranteed, sectionBounds.possible
		unnamed[section] = sectionBounds.unnamed
	}
	granted := t.addGrant(prefix, t.mount.computePermission(guaranteed), inherited)
	isComplete := t.mount.computePermission(possible)&^granted == 0
	needsExistingNames := t.mount.computePermission(unnamed)&^granted != 0
	if granted != inherited {
		t.reportShownNames(prefix, sections[sectionData].patterns, sections[sectionMetadata].patterns, guaranteed)
	}
	keys, children := t.listNamedChildren(prefix, sections, granted, isComplete, needsExistingNames)
	if node == nil {
		node = &tree{}
	}
	if needsExistingNames {
		t.reportExpansion(prefix, sections, guaranteed, granted)
		for _, name := range node.keys {
			keys[name] = true
		}
		for name := range node.directories {
			children[name] = true
		}
	}
	keyNames := slices.Sorted(maps.Keys(keys))
	t.visitKeys(prefix, keyNames, sections, granted)
	for _, name := range slices.Sorted(maps.Keys(children)) {
		t.visitDirectory(prefix+name+"/", node.directories[name], sections.openChild(name), granted)
	}
	for _, name := range keyNames {
		if node.directories[name] != nil {
			t.reportLostList(prefix + name + "/")
		}
	}
}

// listNamedChildren returns the keys and directories under prefix that rules name, unless granted isComplete. It
// reports the losses of the rules that lead to no child.
func (t *translation) listNamedChildren(
	prefix string, sections directories, granted client.Permission, isComplete, needsExistingNames bool,
) (keys, children map[string]bool) {
	keys, children = map[string]bool{}, map[string]bool{}
	for section, directory := range sections {
		for _, p := range directory.patterns {
			isLiteral := p.isLiteralAt(directory.index)
			switch isLast := directory.index == len(p.segments)-1; {
			case needsExistingNames && !isLiteral:
			case isComplete || !isLiteral || p.segments[directory.index] == "":
				t.reportLostCapabilities(prefix, section, p, granted)
			case isLast:
				keys[p.segments[directory.index]] = true
			default:
				children[p.segments[directory.index]] = true
			}
		}
	}
	return keys, children
}

func (t *translation) visitKeys(prefix string, names []string, sections directories, inherited client.Permission) {
	isListed := len(names) > 0 && t.acl.GetCapabilities(t.mount.BuildListPath(prefix))&CapabilityList != 0
	for _, name := range names {
		capabilities, winners := sections.findKey(name)
		if t.mount.IsAppRole {
			isListed = t.acl.GetCapabilities(t.mount.BuildListPath(prefix+name))&CapabilityList != 0
		}
		if !isListed { // On a key's own path, list concerns the directory of that name.
			capabilities[t.mount.getListSection()] &^= CapabilityList
		}
		permission := t.mount.computePermission(capabilities)
		granted := t.addGrant(prefix+name, permission, inherited)
		if granted != inherited && t.mount.hasList(prefix+name) {
			t.reportShownNames(prefix+name, winners[sectionData:][:1], winners[sectionMetadata:][:1], capabilities)
		}
		for section, winner := range winners {
			switch {
			case winner == nil:
			case permission&^granted != 0:
				t.report(winner, ApproximationScope, "%q gets no grant: it is no valid scope, or looks like a wildcard",
					t.mount.Target+prefix+name)
			default:
				t.reportLostCapabilities(prefix+name, section, winner, granted)
			}
		}
	}
}
