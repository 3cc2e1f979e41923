// Package accessfile reads and writes the TOML file that describes a company's namespaces and grants, and compares
// it with the cluster's.
package accessfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

// maxErrorCount bounds the errors that one run reports.
const maxErrorCount = 20

// Access is namespaces and grants of one company, with canonical scopes and SPIFFE IDs.
type Access struct {
	Namespaces []string             `json:"namespaces"`
	Grants     []client.ScopedGrant `json:"grants"`
}

// File is a valid access file.
type File struct {
	Access
	companies  Companies
	grantLines map[grantID]int
}

// grantID identifies a grant: a scope has at most one for each grantee.
type grantID struct{ scope, grantee string }

func getGrantID(grant client.ScopedGrant) grantID { return grantID{grant.Scope, grant.Grantee} }

type document struct {
	Namespaces []string     `toml:"namespaces,multiline,omitempty"`
	Grants     []grantEntry `toml:"grant,omitempty"`
}

type grantEntry struct {
	Scope      string `toml:"scope"`
	Grantee    string `toml:"grantee"`
	Permission string `toml:"permission"`
	// ExpiresAt is not a time.Time, for which the library would apply this machine's zone to a local time.
	ExpiresAt any `toml:"expires_at,omitempty"`
}

// lineErrors collects the errors of a file.
type lineErrors []error

func (e *lineErrors) addError(line int, err error) {
	if err != nil && len(*e) < maxErrorCount {
		*e = append(*e, fmt.Errorf("line %d: %.500s", line, strings.TrimPrefix(err.Error(), client.ErrInvalid.Error()+": ")))
	}
}

// Parse validates the access file of the company owner. Each error names its line.
func Parse(content []byte, owner string, companies Companies) (*File, error) {
	var decoded document
	if err := config.DecodeTOML(content, &decoded); err != nil {
		return nil, err
	}
	lines, err := indexLines(content)
	if err != nil {
		return nil, err
	}
	var errs lineErrors
	file := &File{companies: companies, grantLines: map[grantID]int{}}
	for index, text := range decoded.Namespaces {
		namespace, err := parseScope(text, owner)
		if err == nil && GetNamespace(namespace) != namespace {
			err = fmt.Errorf("namespaces has %q, expected COMPANY/NAMESPACE", text)
		}
		errs.addError(lines.namespaces[index], err)
		file.Namespaces = append(file.Namespaces, namespace)
	}
	slices.Sort(file.Namespaces)
	file.Namespaces = slices.Compact(file.Namespaces)
	for index, entry := range decoded.Grants {
		grant, field, err := entry.parseGrant(owner, companies)
		if line, isRepeated := file.grantLines[getGrantID(grant)]; isRepeated && err == nil {
			err = fmt.Errorf("line %d already has a grant of %s to %s", line, entry.Scope, entry.Grantee)
		}
		errs.addError(lines.findGrantLine(index, field), err)
		file.Grants = append(file.Grants, grant)
		file.grantLines[getGrantID(grant)] = lines.findGrantLine(index, "scope")
	}
	return file, errors.Join(errs...)
}

// GetNamespace returns the namespace of a canonical scope, or "" for a company's scope.
func GetNamespace(scope string) string {
	company, rest, _ := strings.Cut(scope, "/")
	if name, _, _ := strings.Cut(rest, "/"); name != "" {
		return company + "/" + name
	}
	return ""
}

func parseScope(text, owner string) (string, error) {
	scope, err := client.NormalizeScope(text)
	if err == nil && !strings.HasPrefix(scope, owner+"/") {
		err = fmt.Errorf("%q does not start with your company, %s", text, owner)
	}
	return scope, err
}

// parseGrant returns the name of the field that an error concerns, or "".
func (e grantEntry) parseGrant(owner string, companies Companies) (grant client.ScopedGrant, field string, err error) {
	if e.Scope == "" || e.Grantee == "" || e.Permission == "" {
		return grant, "", errors.New("a grant needs a non-empty scope, grantee and permission")
	}
	if grant.Scope, err = parseScope(e.Scope, owner); err != nil {
		return grant, "scope", err
	}
	if grant.Grantee, err = companies.ExpandGrantee(e.Grantee); err != nil {
		return grant, "grantee", err
	}
	company, err := companies.findGranteeCompany(grant.Grantee)
	if err != nil {
		return grant, "grantee", err
	}
	if grant.ExpiryTime, err = parseExpiryTime(e.ExpiresAt); err != nil {
		return grant, "expires_at", err
	}
	if err := grant.Permission.UnmarshalText([]byte(e.Permission)); err != nil {
		return grant, "permission", err
	}
	if isDelegation(grant.Permission) && company.Name != owner {
		return grant, "grantee", fmt.Errorf("the permission %s needs a grantee of %s", grant.Permission, owner)
	}
	return grant, "", client.CheckGrant(grant)
}

func isDelegation(permission client.Permission) bool {
	return permission&(client.PermissionAdmin|client.PermissionAuditBackup) != 0
}

func parseExpiryTime(value any) (time.Time, error) {
	expiryTime, _ := value.(time.Time)
	if text, isText := value.(string); isText {
		expiryTime, _ = time.Parse(time.RFC3339, text)
	}
	if value != nil && expiryTime.IsZero() {
		return time.Time{}, fmt.Errorf("expires_at is %v, expected a time with its zone, such as 2030-01-31T12:00:00Z", value)
	}
	return expiryTime.UTC(), nil
}

// Encode returns access as an access file.
func Encode(access Access, companies Companies) ([]byte, error) {
	encoded := document{Namespaces: access.Namespaces}
	for _, grant := range access.Grants {
		entry := grantEntry{Scope: grant.Scope, Grantee: companies.ShortenGrantee(grant.Grantee), Permission: grant.Permission.String()}
		if !grant.ExpiryTime.IsZero() {
			entry.ExpiresAt = grant.ExpiryTime.UTC()
		}
		encoded.Grants = append(encoded.Grants, entry)
	}
	return toml.Marshal(encoded)
}
