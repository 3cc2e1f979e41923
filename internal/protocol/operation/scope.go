package operation

import (
	"fmt"
	"strings"

	"github.com/rivenmoor/heptad/internal/wire"
)

// ParseScope validates the name of a scope with data keys: a namespace, or a prefix or key inside one (S6).
func ParseScope(scope string) (Key, error) {
	path, isPrefix := strings.CutSuffix(scope, "/")
	parsed, err := parsePath(path)
	switch {
	case err != nil:
		return Key{}, err
	case parsed.Name == "" && isPrefix:
		return Key{}, fmt.Errorf("%w: %q, expected company/namespace without a trailing slash", ErrInvalidName, scope)
	case parsed.Name != "" && len(scope) > wire.MaxScopeBytes:
		return Key{}, fmt.Errorf("%w: scope %.80q has %d bytes, limit %d",
			ErrInvalidName, scope, len(scope), wire.MaxScopeBytes)
	case isPrefix && strings.Count(parsed.Name, "/") >= wire.MaxScopeDepth:
		return Key{}, fmt.Errorf("%w: scope %q has more than %d segments after its namespace",
			ErrInvalidName, scope, wire.MaxScopeDepth)
	}
	return parsed, nil
}

// IsCompanyScope reports whether scope has the form "company/". Its grants give the permissions audit and backup.
func IsCompanyScope(scope string) bool {
	return len(scope) > 1 && strings.IndexByte(scope, '/') == len(scope)-1
}

// ParseGrantScope is ParseScope that also accepts a company scope, which is then the result's Namespace.
func ParseGrantScope(scope string) (Key, error) {
	if !IsCompanyScope(scope) {
		return ParseScope(scope)
	}
	parsed, err := parsePath(scope + DefaultNamespace)
	return Key{Company: parsed.Company, Namespace: scope}, err
}

// ParseAnyName validates a company scope, a namespace, a prefix or a key.
func ParseAnyName(name string) (Key, error) {
	if IsCompanyScope(name) {
		return ParseGrantScope(name)
	}
	return parsePath(strings.TrimSuffix(name, "/"))
}

// ConvertToKeyOrPrefix returns the prefix of a namespace's keys, and any other scope unchanged.
func ConvertToKeyOrPrefix(scope string) string {
	if strings.Count(scope, "/") == 1 && !IsCompanyScope(scope) {
		return scope + "/"
	}
	return scope
}

// GetDataKeyScope returns the scope that wire.VersionMetadata.ScopeLength names for key, which is in namespace.
func GetDataKeyScope(key, namespace string, scopeLength uint32) string {
	if scopeLength == 0 {
		return namespace
	}
	return key[:min(len(key), int(scopeLength))]
}

// CutNamespace returns the first two segments of name, which it does not validate.
func CutNamespace(name string) string {
	company, rest, _ := strings.Cut(name, "/")
	if length := strings.IndexByte(rest, '/'); length >= 0 {
		return name[:len(company)+1+length]
	}
	return name
}
