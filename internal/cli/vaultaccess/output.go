package vaultaccess

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/accessfile"
	"github.com/rivenmoor/heptad/internal/cli/rolefile"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// BuildAccess returns the namespaces and grants, ordered by grantee. Each grantee has the short form COMPANY/NAME. It
// adds an error for each scope with too many grants, and omits the last.
func (t *Translation) BuildAccess() (access accessfile.Access) {
	for _, mount := range t.Mounts {
		access.Namespaces = append(access.Namespaces, accessfile.GetNamespace(mount.Target))
	}
	slices.Sort(access.Namespaces)
	access.Namespaces = slices.Compact(access.Namespaces)
	grantCounts := map[string]int{}
	addGrantees := func(pathPrefix string, grantees map[string]*grantee) {
		for _, name := range slices.Sorted(maps.Keys(grantees)) {
			grants := grantees[name].grants
			for _, target := range slices.Sorted(maps.Keys(grants)) {
				scope, _ := client.NormalizeScope(target) // The translator has checked it.
				if grantCounts[scope]++; grantCounts[scope] > wire.MaxPrincipalCount {
					t.addError("the scope %q needs over %d grants; those of the last grantees are omitted",
						scope, wire.MaxPrincipalCount)
					continue
				}
				grant := client.Grant{Grantee: t.Company + pathPrefix + pki.UnescapeName(name), Permission: grants[target]}
				access.Grants = append(access.Grants, client.ScopedGrant{Scope: scope, Grant: grant})
			}
		}
	}
	addGrantees(pki.GroupPath, t.groups)
	addGrantees("/", t.workloads)
	return access
}

// Report is what a reviewer must know about a translation.
type Report struct {
	// Unsupported is omitted, together with the access that it could restrict.
	Unsupported    []string `json:"unsupported"`
	Approximations []string `json:"approximations"`
	Notices        []string `json:"notices"`
}

// BuildReport returns one line of printable text for each entry.
func (t *Translation) BuildReport() Report {
	var approximations []string
	for _, approximation := range t.translator.ListApproximations() {
		approximations = append(approximations, fmt.Sprintf("%s: %s", approximation.Rule, approximation.Message))
	}
	return Report{escapeLines(t.Errors), escapeLines(approximations), escapeLines(t.Notices)}
}

// escapeLines keeps text from Vault inside one comment, and out of a terminal's control.
func escapeLines(lines []string) []string {
	escaped := make([]string, len(lines))
	for index, line := range lines {
		if escaped[index] = line; strings.ContainsFunc(line, func(r rune) bool { return !unicode.IsPrint(r) }) {
			escaped[index] = strconv.Quote(line)
		}
	}
	return escaped
}

// Format returns the report's sections, with linePrefix before each line.
func (r Report) Format(linePrefix string) string {
	return formatSection(linePrefix, "Unsupported, and omitted with the access that it could restrict:", r.Unsupported) +
		formatSection(linePrefix, "Approximations. None gives wider access to a value:", r.Approximations) +
		formatSection(linePrefix, "Not migrated, and further steps:", r.Notices)
}

func formatSection(linePrefix, title string, lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	separator := "\n" + linePrefix + "- "
	return linePrefix + title + separator + strings.Join(lines, separator) + "\n\n"
}

// EncodeAccessFile returns access as an access file that starts with the report.
func (t *Translation) EncodeAccessFile(access accessfile.Access) ([]byte, error) {
	encoded, err := accessfile.Encode(access, nil)
	header := "# From `heptad access import-vault`. Review it, then run `heptad access apply`.\n\n"
	return append([]byte(header+t.BuildReport().Format("# ")), encoded...), err
}

// EncodeAppRoles returns a file for `heptad workload role apply`.
func (t *Translation) EncodeAppRoles() ([]byte, error) {
	encoded, err := rolefile.Encode(t.AppRoles)
	header := "# From `heptad access import-vault`. Review it, then run `heptad workload role apply`.\n\n"
	return append([]byte(header), encoded...), err
}

// EncodeLoginRules returns text to append to issuer.toml.
func (t *Translation) EncodeLoginRules() ([]byte, error) {
	header := "\n# From `heptad access import-vault`. Review it, then append it to issuer.toml.\n\n"
	encoded, err := toml.Marshal(struct {
		Rules []config.JWTLogin `toml:"jwt_login,omitempty"`
	}{t.Logins})
	return append([]byte(header), encoded...), err
}
