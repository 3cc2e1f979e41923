package consortium

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// cutGatewayHosts separates the entries NAME=HOST, which it returns as devcluster.Options.GatewayHosts, from the others.
func cutGatewayHosts(definition *workload.Workload, entries []string) (hosts []string, gatewayHosts map[string]string, err error) {
	placements := fleet.ListPlacements(definition)
	gatewayHosts = map[string]string{}
	for _, entry := range entries {
		name, host, isNamed := strings.Cut(entry, "=")
		index := slices.IndexFunc(placements, func(placement fleet.Placement) bool { return placement.Name == name })
		switch {
		case !isNamed:
			hosts = append(hosts, entry)
		case index < 0 || placements[index].Role != fleet.GatewayRole || host == "":
			return nil, nil, fmt.Errorf("--hosts has %q, expected a gateway that `fleet list` prints, \"=\" and a host", entry)
		default:
			gatewayHosts[fmt.Sprintf("org%d/gateway-%d", placements[index].Company+1, placements[index].Index+1)] = host
		}
	}
	return hosts, gatewayHosts, nil
}
