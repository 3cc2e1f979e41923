package vaultpolicy

import (
	"slices"
	"strings"
)

// ACL is the merged rules of the policies that one token has.
type ACL struct {
	// patterns is ordered by descending priority.
	patterns []*pattern
}

// NewACL keeps only the rules that can match a path of one of mounts.
func NewACL(policies []*Policy, resolve Resolver, mounts []*Mount) *ACL {
	type patternID struct {
		path      string
		isUnbound bool
	}
	acl, patterns := &ACL{}, map[patternID]*pattern{}
	for _, policy := range policies {
		for _, rule := range policy.Rules {
			path, isUnbound := rule.resolvePath(resolve)
			merged := patterns[patternID{path, false}]
			if merged == nil || isUnbound { // Two unbound paths may differ in their values.
				merged = newPattern(path)
				if path == "" || !slices.ContainsFunc(mounts, merged.overlapsMount) {
					continue
				}
				merged.isUnbound = isUnbound
				acl.patterns, patterns[patternID{path, isUnbound}] = append(acl.patterns, merged), merged
			}
			merged.addRule(rule)
		}
	}
	slices.SortStableFunc(acl.patterns, func(first, second *pattern) int { return comparePriority(second, first) })
	return acl
}

func (p *pattern) overlapsMount(mount *Mount) bool {
	return p.overlaps(newPattern(mount.Path+"/*")) || (p.isExact && p.text == mount.Path)
}

// ListRules returns the rules that the ACL has kept.
func (a *ACL) ListRules() (rules []*Rule) {
	for _, p := range a.patterns {
		rules = append(rules, p.rules...)
	}
	return rules
}

// CanReduce reports whether a token with the rules of both ACLs can have less access than one with only other's.
func (a *ACL) CanReduce(other *ACL) bool {
	return slices.ContainsFunc(a.patterns, func(p *pattern) bool {
		return slices.ContainsFunc(other.patterns, p.canReduce)
	})
}

// GetCapabilities returns the capabilities on a path. One with a trailing slash stands for a list.
func (a *ACL) GetCapabilities(path string) Capabilities {
	capabilities, _ := a.findPath(path)
	return capabilities
}

func (a *ACL) findPath(path string) (capabilities Capabilities, winner *pattern) {
	// A list also tries its path without the slash: after an exact rule with it, and before a wildcard rule with it.
	for _, candidate := range slices.Compact([]string{path, strings.TrimSuffix(path, "/")}) {
		nameIndex := strings.LastIndexByte(candidate, '/') + 1
		found, match := a.openDirectory(candidate[:nameIndex]).findKey(candidate[nameIndex:])
		if winner == nil || (match != nil && !winner.isExact) {
			capabilities, winner = found, match
		}
	}
	return capabilities, winner
}

// directory holds the patterns that can decide on a path under one prefix.
type directory struct {
	// patterns is ordered by descending priority.
	patterns []*pattern
	// index is that of the segment after the prefix.
	index int
}

// openDirectory takes a prefix that is empty or ends with a slash.
func (a *ACL) openDirectory(prefix string) directory {
	result, segments := directory{patterns: a.patterns}, strings.Split(prefix, "/")
	for _, name := range segments[:len(segments)-1] {
		result = result.openChild(name)
	}
	return result
}

func (d directory) openChild(name string) directory {
	child := directory{index: d.index + 1}
	for _, p := range d.patterns {
		if !p.matchesDirectory(d.index, name) {
			continue
		}
		if child.patterns = append(child.patterns, p); !p.isUnbound && p.matchesAll(child.index) {
			break
		}
	}
	return child
}

// findKey returns the capabilities on a key in the directory, and the pattern that gives them, or nil.
func (d directory) findKey(name string) (Capabilities, *pattern) {
	limit := allCapabilities
	for _, p := range d.patterns {
		switch {
		case !p.matchesKey(d.index, name):
		case p.isUnbound:
			limit &= p.capabilities
		default:
			return p.capabilities & limit, p
		}
	}
	return 0, nil
}

// isUniform reports whether all keys under the directory have the same capabilities.
func (d directory) isUniform() bool {
	return !slices.ContainsFunc(d.patterns, func(p *pattern) bool { return !p.matchesAll(d.index) })
}

// bounds describes the capabilities on all paths under a directory, including those of keys that do not exist.
type bounds struct {
	// guaranteed holds on every path, and possible may hold on some.
	guaranteed, possible Capabilities
	// unnamed may hold under a child that no rule names.
	unnamed Capabilities
}

func (d directory) computeBounds() bounds {
	result, limit, isCovered := bounds{guaranteed: allCapabilities}, allCapabilities, false
	for _, p := range d.patterns {
		affected := p.getAffectedCapabilities()
		result.guaranteed &= p.capabilities | ^affected
		if p.isUnbound {
			if p.matchesAll(d.index) {
				limit &= p.capabilities
			}
			continue
		}
		isCovered = isCovered || p.matchesAll(d.index)
		if result.possible |= p.capabilities & affected & limit; !p.isLiteralAt(d.index) {
			result.unnamed |= p.capabilities & affected & limit
		}
	}
	if !isCovered {
		result.guaranteed = 0
	}
	return result
}
