package vaultpolicy

import (
	"cmp"
	"strings"
)

const segmentWildcard = "+"

// pattern is a path with the merged capabilities of all rules that have it.
type pattern struct {
	// text lacks the final "*" of a glob.
	text     string
	segments []string
	isGlob   bool
	// isExact is false for a glob, and for any path with a segment that starts with "+".
	isExact bool
	// firstWildcardIndex and wildcardCount only determine the priority.
	firstWildcardIndex, wildcardCount int
	// isUnbound marks a superset of the paths that a template can yield. It gives nothing, and restricts the others.
	isUnbound    bool
	isDenied     bool
	capabilities Capabilities
	rules        []*Rule
}

func newPattern(path string) *pattern {
	p := &pattern{}
	p.text, p.isGlob = strings.CutSuffix(path, "*")
	p.segments, p.firstWildcardIndex = strings.Split(p.text, "/"), len(p.text)
	hasWildcard := path == segmentWildcard || strings.HasPrefix(path, "+/") || strings.Contains(path, "/+")
	if hasWildcard {
		p.firstWildcardIndex = strings.Index(path, segmentWildcard)
	}
	for _, segment := range p.segments {
		if segment == segmentWildcard {
			p.wildcardCount++
		}
	}
	p.isExact = !hasWildcard && !p.isGlob
	return p
}

func (p *pattern) addRule(rule *Rule) {
	p.rules = append(p.rules, rule)
	p.capabilities |= rule.Capabilities
	if p.isDenied = p.isDenied || rule.IsDenied || len(rule.Unsupported) > 0; p.isDenied {
		p.capabilities = 0
	}
}

func compareBooleans(first, second bool) int {
	switch {
	case first == second:
		return 0
	case first:
		return 1
	default:
		return -1
	}
}

// comparePriority is positive if first wins where both match. Vault applies only the winner, also across policies.
func comparePriority(first, second *pattern) int {
	return cmp.Or(
		compareBooleans(first.isUnbound, second.isUnbound),
		compareBooleans(first.isExact, second.isExact),
		cmp.Compare(first.firstWildcardIndex, second.firstWildcardIndex),
		compareBooleans(second.isGlob, first.isGlob),
		cmp.Compare(second.wildcardCount, first.wildcardCount),
		cmp.Compare(len(first.text), len(second.text)),
		strings.Compare(first.text, second.text),
	)
}

// The methods below take the index of a segment in a path whose earlier segments the pattern has matched.

func (p *pattern) isGlobAt(index int) bool { return p.isGlob && index >= len(p.segments)-1 }

func (p *pattern) matchesSegment(index int, name string) bool {
	switch {
	case index >= len(p.segments):
		return p.isGlob
	case p.isGlobAt(index):
		return strings.HasPrefix(name, p.segments[index])
	default:
		return p.segments[index] == segmentWildcard || p.segments[index] == name
	}
}

// matchesKey reports whether the pattern matches the path that ends with name.
func (p *pattern) matchesKey(index int, name string) bool {
	return index >= len(p.segments)-1 && p.matchesSegment(index, name)
}

// matchesDirectory reports whether the pattern can match a path that continues after name.
func (p *pattern) matchesDirectory(index int, name string) bool {
	return (p.isGlob || index < len(p.segments)-1) && p.matchesSegment(index, name)
}

// matchesAll reports whether the pattern matches whatever follows.
func (p *pattern) matchesAll(index int) bool {
	return p.isGlobAt(index) && (index >= len(p.segments) || p.segments[index] == "")
}

// isLiteralAt reports whether the pattern matches only one name.
func (p *pattern) isLiteralAt(index int) bool {
	return !p.isGlobAt(index) && p.segments[index] != segmentWildcard
}

// getAffectedCapabilities is only list for a path with a trailing slash, which matches no key.
func (p *pattern) getAffectedCapabilities() Capabilities {
	if !p.isGlob && p.segments[len(p.segments)-1] == "" {
		return CapabilityList
	}
	return allCapabilities
}

// overlaps reports whether one path can match both patterns.
func (p *pattern) overlaps(other *pattern) bool {
	for index := 0; ; index++ {
		own, others := p.segments[index], other.segments[index]
		hasWildcard := own == segmentWildcard || others == segmentWildcard
		isCommon := hasWildcard || p.matchesSegment(index, others) || other.matchesSegment(index, own)
		if !isCommon || p.isGlobAt(index) || other.isGlobAt(index) {
			return isCommon
		}
		if index == len(p.segments)-1 || index == len(other.segments)-1 {
			return len(p.segments) == len(other.segments)
		}
	}
}

// canReduce reports whether p can take a capability from other on some path.
func (p *pattern) canReduce(other *pattern) bool {
	priority := comparePriority(p, other)
	canWin := priority > 0 || other.isUnbound || (priority == 0 && p.isDenied)
	lost := other.capabilities &^ p.capabilities & p.getAffectedCapabilities()
	return canWin && lost != 0 && p.overlaps(other)
}
