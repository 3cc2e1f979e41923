package agent

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

// mount is the start of Vault paths, and the start of the keys that they stand for. Neither ends with a slash.
type mount struct {
	path string
	// target is COMPANY, COMPANY/NAMESPACE or a longer prefix.
	target string
	// isDatabase makes clients treat the mount as a database engine, and not insert data/ into its paths.
	isDatabase bool
}

func isWithinPath(name, parent string) bool {
	rest, hasPrefix := strings.CutPrefix(name, parent)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// parseMounts parses definitions of the form PATH=TARGET.
func parseMounts(definitions, databaseDefinitions, companies []string) ([]mount, error) {
	var mounts []mount
	for index, definition := range slices.Concat(definitions, databaseDefinitions) {
		mountPath, target, hasTarget := strings.Cut(definition, "=")
		m := mount{path: strings.Trim(mountPath, "/"), target: strings.TrimSuffix(target, "/"), isDatabase: index >= len(definitions)}
		company, _, hasNamespace := strings.Cut(m.target, "/")
		var err error
		switch {
		case !hasTarget || m.path == "" || path.Clean("/"+m.path) != "/"+m.path:
			err = fmt.Errorf("expected PATH=COMPANY[/NAMESPACE[/PREFIX]], such as secret=%s/secret", companies[0])
		case isWithinPath(m.path, "sys") || isWithinPath(m.path, "auth"):
			err = fmt.Errorf("the path %s is reserved", m.path)
		case slices.ContainsFunc(mounts, func(other mount) bool { return isWithinPath(m.path, other.path) || isWithinPath(other.path, m.path) }):
			err = fmt.Errorf("the path %s overlaps an earlier mount", m.path)
		case !slices.Contains(companies, company):
			err = fmt.Errorf("company %q is not among the members %v", company, companies)
		case hasNamespace:
			_, err = operation.ParsePrefix(m.target + "/")
		}
		if err != nil {
			return nil, fmt.Errorf("mount %q: %w", definition, err)
		}
		mounts = append(mounts, m)
	}
	return mounts, nil
}

// getMounts returns the configured mounts, and then one for each company on the member list whose name
// none of them starts with.
func (a *Agent) getMounts() []mount {
	companies := a.host.GetTrust().GetAllCompanies()
	mounts := append(make([]mount, 0, len(a.configuredMounts)+len(companies)), a.configuredMounts...)
	for _, company := range companies {
		if !slices.ContainsFunc(a.configuredMounts, func(m mount) bool { return isWithinPath(m.path, company) }) {
			mounts = append(mounts, mount{path: company, target: company})
		}
	}
	return mounts
}

// findMount returns the mount that vaultPath starts with, or an error response with status.
func (a *Agent) findMount(vaultPath string, status int, message string) (mount, error) {
	mounts := a.getMounts()
	if index := slices.IndexFunc(mounts, func(m mount) bool { return isWithinPath(vaultPath, m.path) }); index >= 0 {
		return mounts[index], nil
	}
	paths := make([]string, len(mounts))
	for index, m := range mounts {
		paths[index] = m.path
	}
	return mount{}, newStatusError(status, "%s %.200q: expected one of the mounts %v; `heptad agent --mount` adds one", message, vaultPath, paths)
}
