package vaultpolicy

import (
	"maps"
	"regexp"
	"strings"
)

const wildcardCharacters = "*+"

var templatePattern = regexp.MustCompile(`\{\{(.*?)\}\}`)

// ValueKind is what is known about the value of a template's expression.
type ValueKind int

// The kinds.
const (
	// ValueAny can be any text, or absent.
	ValueAny ValueKind = iota
	// ValueSegment can be any text without a slash.
	ValueSegment
	// ValueKnown is Value.Text.
	ValueKnown
	// ValueAbsent makes Vault ignore the rule.
	ValueAbsent
)

// Value is the value of an expression such as identity.entity.name, for a set of identities.
type Value struct {
	Kind ValueKind
	Text string
}

// Resolver returns the value of an expression. A nil one knows none.
type Resolver func(expression string) Value

func (r Resolver) resolveTemplate(template string) Value {
	if r == nil {
		return Value{}
	}
	value := r(getExpression(template))
	if value.Kind == ValueKnown && strings.ContainsAny(value.Text, wildcardCharacters) {
		return Value{} // Vault refuses it, and in the path it would match other identities' keys.
	}
	return value
}

func getExpression(template string) string { return strings.TrimSpace(template[2 : len(template)-2]) }

// ListExpressions returns the expressions of the path's templates.
func (r *Rule) ListExpressions() (expressions []string) {
	for _, template := range templatePattern.FindAllString(r.Path, -1) {
		expressions = append(expressions, getExpression(template))
	}
	return expressions
}

// resolvePath returns the rule's path with its known values. With isUnbound, other values remain, and the result
// matches every path that they can yield. It returns "" for a rule that Vault ignores.
func (r *Rule) resolvePath(resolve Resolver) (path string, isUnbound bool) {
	const anyMarker, segmentMarker = "\x00", "\x01"
	isAbsent := false
	path = templatePattern.ReplaceAllStringFunc(r.Path, func(template string) string {
		value := resolve.resolveTemplate(template)
		isAbsent = isAbsent || value.Kind == ValueAbsent
		isUnbound = isUnbound || value.Kind != ValueKnown
		return map[ValueKind]string{ValueAny: anyMarker, ValueSegment: segmentMarker, ValueKnown: value.Text}[value.Kind]
	})
	if isAbsent {
		return "", false
	}
	if !isUnbound {
		return path, false
	}
	if start, _, hasAnyValue := strings.Cut(path, anyMarker); hasAnyValue {
		path = start + "*"
	}
	segments := strings.Split(path, "/")
	for index, segment := range segments {
		start, _, hasMarker := strings.Cut(segment, segmentMarker)
		switch isGlob := index == len(segments)-1 && strings.HasSuffix(segment, "*"); {
		case hasMarker && isGlob:
			segments[index] = start + "*"
		case hasMarker:
			segments[index] = segmentWildcard
		}
	}
	return strings.Join(segments, "/"), true
}

// FindValues returns the values of the rule's expressions with which its path matches a key of mount, without
// repetition. resolve tells which values can contain a slash.
func (r *Rule) FindValues(mount *Mount, resolve Resolver) (results []map[string]string) {
	isFound := map[string]bool{}
	search := valueSearch{resolve: resolve, values: map[string]string{}}
	expressions := r.ListExpressions()
	search.onMatch = func() {
		var id string
		for _, expression := range expressions {
			id += search.values[expression] + "\x00"
		}
		if !isFound[id] {
			isFound[id], results = true, append(results, maps.Clone(search.values))
		}
	}
	for _, prefix := range mount.listSectionPrefixes() {
		for _, name := range mount.names {
			search.matchPath(r.Path, prefix+name, true)
		}
	}
	return results
}

// valueSearch matches a templated path by backtracking.
type valueSearch struct {
	resolve Resolver
	values  map[string]string
	onMatch func()
}

// matchPath takes the remainders of the rule's path and of a key's.
func (s *valueSearch) matchPath(template, path string, isSegmentStart bool) {
	for !strings.HasPrefix(template, "{{") {
		switch {
		case template == "*" || template+path == "":
			s.onMatch()
			return
		case template == "" || path == "":
			return
		case isSegmentStart && (template == segmentWildcard || strings.HasPrefix(template, "+/")):
			segment, _, _ := strings.Cut(path, "/")
			template, path, isSegmentStart = template[1:], path[len(segment):], false
		case template[0] == path[0]:
			template, path, isSegmentStart = template[1:], path[1:], path[0] == '/'
		default:
			return
		}
	}
	if expression, rest, isClosed := strings.Cut(template[2:], "}}"); isClosed {
		s.matchValue(strings.TrimSpace(expression), rest, path)
	}
}

// matchValue tries each start of path as the value of expression, which template follows.
func (s *valueSearch) matchValue(expression, template, path string) {
	if value, isSet := s.values[expression]; isSet {
		if rest, hasValue := strings.CutPrefix(path, value); hasValue {
			s.matchPath(template, rest, false)
		}
		return
	}
	terminators := wildcardCharacters
	if s.resolve(expression).Kind != ValueAny {
		terminators += "/"
	}
	for length := 1; length <= len(path) && strings.IndexByte(terminators, path[length-1]) < 0; length++ {
		s.values[expression] = path[:length]
		s.matchPath(template, path[length:], false)
	}
	delete(s.values, expression)
}
