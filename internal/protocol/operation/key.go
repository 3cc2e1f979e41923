package operation

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spiffe/go-spiffe/v2/spiffeid"

	"github.com/rivenmoor/heptad/internal/wire"
)

// DefaultNamespace is the namespace that every company has from genesis.
const DefaultNamespace = "default"

// ErrInvalidName reports a key, namespace, prefix or principal that no cluster accepts.
var ErrInvalidName = errors.New("invalid name")

// Key is a validated key or prefix. Its fields are substrings of the full name.
type Key struct {
	Company string
	// Namespace includes the company: "company/namespace".
	Namespace string
	// Name follows the namespace and its slash. It is empty for a whole namespace.
	Name string
}

// ParseKey validates "company/namespace/name". The name may have several segments.
func ParseKey(key string) (Key, error) {
	parsed, err := parsePath(key)
	if err == nil && parsed.Name == "" {
		return Key{}, fmt.Errorf("%w: %q, expected company/namespace/name", ErrInvalidName, key)
	}
	return parsed, err
}

// ParseNamespace validates "company/namespace".
func ParseNamespace(namespace string) (Key, error) {
	parsed, err := parsePath(namespace)
	if err == nil && parsed.Name != "" {
		return Key{}, fmt.Errorf("%w: %q, expected company/namespace", ErrInvalidName, namespace)
	}
	return parsed, err
}

// ParsePrefix validates a namespace or key followed by "/". The result omits that slash.
func ParsePrefix(prefix string) (Key, error) {
	path, hasSlash := strings.CutSuffix(prefix, "/")
	if !hasSlash {
		return Key{}, fmt.Errorf("%w: prefix %.80q does not end with a slash", ErrInvalidName, prefix)
	}
	return parsePath(path)
}

// ParseKeyOrPrefix is ParsePrefix for a name that ends with "/", and otherwise ParseKey.
func ParseKeyOrPrefix(name string) (Key, error) {
	if strings.HasSuffix(name, "/") {
		return ParsePrefix(name)
	}
	return ParseKey(name)
}

// NormalizePrefix validates a prefix whose trailing slash is optional, and returns it with the slash,
// so that "pay" never matches "pay2/a".
func NormalizePrefix(prefix string) (string, error) {
	prefix = strings.TrimSuffix(prefix, "/") + "/"
	_, err := ParsePrefix(prefix)
	return prefix, err
}

func parsePath(path string) (Key, error) {
	if len(path) > wire.MaxKeyBytes {
		return Key{}, fmt.Errorf("%w: %d bytes, limit %d", ErrInvalidName, len(path), wire.MaxKeyBytes)
	}
	if !isPrintableASCII(path) {
		if !utf8.ValidString(path) {
			return Key{}, fmt.Errorf("%w: %q is not UTF-8", ErrInvalidName, path)
		}
		// Names are printed one per line, and NUL separates the fields of stored keys.
		if strings.ContainsFunc(path, isControlCharacter) {
			return Key{}, fmt.Errorf("%w: %q has a control character", ErrInvalidName, path)
		}
	}
	// HTTP clients and file systems rewrite these segments, which would make the key unreachable.
	for segment := range strings.SplitSeq(path, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return Key{}, fmt.Errorf(`%w: %q has an empty, "." or ".." segment`, ErrInvalidName, path)
		}
	}
	parsed := SplitPath(path)
	if parsed.Namespace == "" {
		return Key{}, fmt.Errorf("%w: %q does not start with company/namespace", ErrInvalidName, path)
	}
	return parsed, nil
}

// SplitPath is ParseKey or ParseNamespace without validation. It returns the zero Key for a path without a slash.
func SplitPath(path string) Key {
	companyLength := strings.IndexByte(path, '/')
	if companyLength < 0 {
		return Key{}
	}
	namespace, name, _ := strings.Cut(path[companyLength+1:], "/")
	return Key{Company: path[:companyLength], Namespace: path[:companyLength+1+len(namespace)], Name: name}
}

func isPrintableASCII(text string) bool {
	for index := range len(text) {
		if text[index]-' ' > '~'-' ' {
			return false
		}
	}
	return true
}

func isControlCharacter(character rune) bool {
	return unicode.IsControl(character) || character == '\u2028' || character == '\u2029'
}

// ParsePrincipal validates a SPIFFE ID, or an ID prefix that ends with "/", and returns its trust
// domain.
func ParsePrincipal(principal string) (trustDomain string, err error) {
	if len(principal) > wire.MaxPrincipalBytes {
		return "", fmt.Errorf("%w: principal has %d bytes, limit %d", ErrInvalidName, len(principal), wire.MaxPrincipalBytes)
	}
	text, isPrefix := strings.CutSuffix(principal, "/")
	id, err := spiffeid.FromString(text)
	if err != nil {
		return "", fmt.Errorf("%w: principal %q: %w", ErrInvalidName, principal, err)
	}
	if !isPrefix && id.Path() == "" {
		return "", fmt.Errorf("%w: principal %q has no path; append a slash for the whole trust domain", ErrInvalidName, principal)
	}
	return id.TrustDomain().Name(), nil
}
