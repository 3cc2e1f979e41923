package consortium

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// cutProcessHosts separates the entries NAME=HOST, which it returns as devcluster.Options.ProcessHosts, from the
// others.
func cutProcessHosts(
	definition *workload.Workload, entries []string,
) (hosts []string, processHosts map[string]string, err error) {
	placements := fleet.ListPlacements(definition)
	processHosts = map[string]string{}
	for _, entry := range entries {
		name, host, isNamed := strings.Cut(entry, "=")
		index := slices.IndexFunc(placements, func(placement fleet.Placement) bool { return placement.Name == name })
		switch {
		case !isNamed:
			hosts = append(hosts, entry)
		case index < 0 || formatProcessName(placements[index]) == "" || host == "":
			return nil, nil, fmt.Errorf("--hosts has %q, expected a gateway or issuer from `fleet list`, = and a host", entry)
		default:
			processHosts[formatProcessName(placements[index])] = host
		}
	}
	return hosts, processHosts, nil
}

// formatProcessName returns a key of devcluster.Options.ProcessHosts, or "" for a process of another role.
func formatProcessName(placement fleet.Placement) string {
	prefix := fleet.FormatCompanyName(placement.Company) + "/"
	switch placement.Role {
	case fleet.GatewayRole:
		return prefix + devcluster.FormatGatewayName(placement.Index)
	case fleet.IssuerRole:
		return prefix + devcluster.FormatIssuerName(placement.Index)
	default:
		return ""
	}
}
