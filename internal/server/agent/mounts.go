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
	engine engine
}

// engine is the secrets engine that clients take a mount for.
type engine int

const (
	engineKV2 engine = iota
	engineKV1
	engineDatabase
	engineTransit
	enginePKI
)

// servesValues is false for an engine that has only the routes of engineRoutes.
func (m mount) servesValues() bool { return m.engine != engineTransit && m.engine != enginePKI }

func isWithinPath(name, parent string) bool {
	rest, hasPrefix := strings.CutPrefix(name, parent)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// splitPath returns the route's name and the rest of a key, for a Vault path in the mount.
func (m mount) splitPath(vaultPath string) (section, name string) {
	rest := strings.TrimPrefix(strings.TrimPrefix(vaultPath, m.path), "/")
	if m.engine == engineKV1 {
		return kv1Section, rest
	}
	section, name, _ = strings.Cut(rest, "/")
	return section, name
}

// parseMounts parses the definitions in agentConfig.
func parseMounts(agentConfig *Config, companies []string) (mounts []mount, err error) {
	for mountEngine, definitions := range [][]string{
		engineKV2: agentConfig.Mounts, engineKV1: agentConfig.KV1Mounts, engineDatabase: agentConfig.DatabaseMounts,
		engineTransit: agentConfig.TransitMounts, enginePKI: agentConfig.PKIMounts,
	} {
		if mounts, err = appendMounts(mounts, engine(mountEngine), definitions, companies); err != nil {
			return nil, err
		}
	}
	return mounts, nil
}

// appendMounts parses definitions of the form PATH=TARGET.
func appendMounts(mounts []mount, mountEngine engine, definitions, companies []string) ([]mount, error) {
	for _, definition := range definitions {
		mountPath, target, hasTarget := strings.Cut(definition, "=")
		m := mount{path: strings.Trim(mountPath, "/"), target: strings.TrimSuffix(target, "/"), engine: mountEngine}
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
		case !m.servesValues() && !m.hasMaterialNamespace():
			err = fmt.Errorf("expected PATH=COMPANY/NAMESPACE, such as transit=%s/transit", company)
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
