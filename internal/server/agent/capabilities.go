package agent

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const (
	capabilitiesPath = "sys/capabilities-self"
	// maxCapabilityPathCount bounds the verified reads of one request.
	maxCapabilityPathCount = 64
)

// requiredPermissions maps a section of a mount, and a Vault capability, to all permissions that its handler needs.
var requiredPermissions = map[string]map[string]client.Permission{
	"data": {
		"read": client.PermissionRead, "create": client.PermissionPut, "update": client.PermissionPut,
		"patch": client.PermissionReadPut, "delete": client.PermissionWrite,
	},
	"metadata": {
		"read": client.PermissionList, "list": client.PermissionList, "create": client.PermissionWrite,
		"update": client.PermissionWrite, "patch": client.PermissionReadWrite, "delete": client.PermissionWrite,
	},
	"subkeys":                {"read": client.PermissionRead},
	"delete":                 {"update": client.PermissionReadWrite},
	"undelete":               {"update": client.PermissionReadWrite},
	"destroy":                {"update": client.PermissionReadWrite},
	staticCredentialsSection: {"read": client.PermissionRead},
	kv1Section: {
		"read": client.PermissionRead, "list": client.PermissionList, "create": client.PermissionPut,
		"update": client.PermissionPut, "delete": client.PermissionWrite,
	},
}

func getOwnCapabilities(c *call) error {
	paths := append(c.parameters.takeStrings("paths"), c.parameters.takeStrings("path")...)
	c.parameters.ignoreNames("token") // Vault's Go client sends its own.
	if c.parameters.err != nil {
		return c.parameters.err
	}
	if len(paths) == 0 || len(paths) > maxCapabilityPathCount {
		return newBadRequestError("paths must be supplied: got %d, expected 1 to %d", len(paths), maxCapabilityPathCount)
	}
	data := map[string][]string{}
	for _, path := range paths {
		capabilities, err := c.listCapabilities(strings.TrimPrefix(path, "/"))
		if err != nil {
			return err
		}
		if len(capabilities) == 0 {
			capabilities = []string{"deny"}
		}
		data[path] = capabilities
	}
	if len(paths) == 1 {
		data["capabilities"] = data[paths[0]]
	}
	body := appendJSON(startEnvelope(0, 0), data)
	for _, name := range slices.Sorted(maps.Keys(data)) { // Vault repeats them beside the envelope's fields.
		if name == "capabilities" || strings.Contains(name, "/") {
			body = appendJSON(append(appendJSON(append(body, ','), name), ':'), data[name])
		}
	}
	return c.sendEnvelope(http.StatusOK, body)
}

// takeStrings accepts an array of strings, or one string with commas between them.
func (p *parameters) takeStrings(name string) (values []string) {
	if p.fields[name].Kind() != '"' {
		p.takeValue(name, &values, "a string or an array of strings")
		return values
	}
	for value := range strings.SplitSeq(convertToText(p.takeRawValue(name)), ",") {
		if trimmed := strings.TrimSpace(value); trimmed != "" {
			values = append(values, trimmed)
		}
	}
	return values
}

// listCapabilities returns the sorted capabilities of the session on a Vault path. It has none outside the mounts.
func (c *call) listCapabilities(path string) (capabilities []string, err error) {
	m, mountErr := c.findMount(path, http.StatusNotFound, "")
	section, rest := m.splitPath(path)
	if engineRoutes[m.engine][section] != nil || !m.servesValues() {
		return c.listEngineCapabilities(m, section, rest)
	}
	if hasRoute := mountErr == nil && (m.engine != engineDatabase || section == staticCredentialsSection); !hasRoute {
		return nil, nil
	}
	name, permissionsByName := m.target+"/"+rest, map[string]client.Permission{}
	if operation.IsCompanyScope(name) && requiredPermissions[section]["list"] != 0 { // Anyone can list its namespaces.
		return []string{"list"}, nil
	}
	for _, capability := range slices.Sorted(maps.Keys(requiredPermissions[section])) {
		subject := name
		if capability == "list" {
			subject = strings.TrimSuffix(name, "/") + "/"
		}
		if _, isKnown := permissionsByName[subject]; !isKnown {
			permissionsByName[subject], err = c.session.GetPermissions(c.ctx, subject)
		}
		if err != nil && !errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
		permissions := permissionsByName[subject]
		if permissions&client.PermissionRead != 0 {
			permissions |= client.PermissionList
		}
		if required := requiredPermissions[section][capability]; permissions&required == required {
			capabilities = append(capabilities, capability)
		}
	}
	return capabilities, nil
}
