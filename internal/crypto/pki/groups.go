package pki

import (
	"fmt"
	"slices"

	"github.com/spiffe/go-spiffe/v2/spiffeid"
)

// A certificate from IssueLogin lists its groups as the organizations of its subject, as in Kubernetes.
const (
	// MaxGroupCount bounds the groups of one certificate.
	MaxGroupCount = 32
	// MaxTotalGroupBytes bounds the sum of their names' lengths.
	MaxTotalGroupBytes = 1 << 10
)

// CheckGroupName returns ErrInvalidName unless BuildGroupID yields a valid SPIFFE ID for name.
func CheckGroupName(name string) error {
	if len(name) > MaxNameBytes {
		return fmt.Errorf("%w: a group name has %d bytes, limit %d", ErrInvalidName, len(name), MaxNameBytes)
	}
	if err := spiffeid.ValidatePath(GroupPath + name); err != nil {
		return fmt.Errorf("%w: group %q: %w", ErrInvalidName, name, err)
	}
	return nil
}

// CheckGroups returns an error unless one certificate can hold groups.
func CheckGroups(groups []string) error {
	byteCount := 0
	for _, name := range groups {
		if err := CheckGroupName(name); err != nil {
			return err
		}
		byteCount += len(name)
	}
	if len(groups) > MaxGroupCount || byteCount > MaxTotalGroupBytes {
		return fmt.Errorf("%d groups with %d bytes, limit %d groups with %d bytes",
			len(groups), byteCount, MaxGroupCount, MaxTotalGroupBytes)
	}
	return nil
}

// parseGroups returns the sorted groups of a certificate from IssueLogin, and nil for any other: an external CA
// chooses its subjects freely. Invalid groups yield nil and no error, because earlier releases accept such a chain.
func (c *Chain) parseGroups() []string {
	groups := c.certificates[0].Subject.Organization
	if len(groups) == 0 || !c.IsLogin() || CheckGroups(groups) != nil {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(groups)))
}

// IsLogin reports whether the chain claims to be from an issuer's IssueLogin.
func (c *Chain) IsLogin() bool {
	return c.identity.Role == RoleWorkload && c.isUnderIssuer() &&
		slices.Contains(c.certificates[0].Subject.OrganizationalUnit, loginUnitName)
}
