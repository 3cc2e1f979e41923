package login

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// buildTeamsFile returns an access file with a namespace and an administrator group for each team. Each of a team's
// services has a grant on its own prefix.
func buildTeamsFile(company, teamPrefix string, teamCount, servicesPerTeam int) string {
	var namespaces, grants strings.Builder
	for teamIndex := range teamCount {
		team := fmt.Sprint(teamPrefix, teamIndex)
		namespace := company + "/" + team
		fmt.Fprintf(&namespaces, "%q,\n", namespace)
		grants.WriteString(formatGrant(namespace, company+"/heptad/group/"+team, "admin"))
		for serviceIndex := range servicesPerTeam {
			service := fmt.Sprint(namespace, "/service", serviceIndex)
			grants.WriteString(formatGrant(service+"/", service, "read"))
		}
	}
	return "namespaces = [\n" + namespaces.String() + "]\n" + grants.String()
}

// BenchmarkAccessCommands sets up 500 services and 25 teams in a cluster with 20,000 namespaces, and reviews one service.
func BenchmarkAccessCommands(b *testing.B) {
	const namespaceCount = 20_000
	cluster, path := endtoend.StartCluster(b, endtoend.Options{}), filepath.Join(b.TempDir(), "access.toml")
	for member := range cluster.Companies {
		writeFile(b, path, buildTeamsFile(fmt.Sprint("org", member+1), "other", namespaceCount/len(cluster.Companies)+1, 0))
		cluster.RequireCommand(member, "access", "apply", path)
	}
	longestTimes := map[string]time.Duration{}
	timeCommand := func(expectedText string, arguments ...string) {
		startTime := time.Now()
		require.Contains(b, cluster.RequireCommand(0, append([]string{"access"}, arguments...)...), expectedText)
		longestTimes[arguments[0]] = max(longestTimes[arguments[0]], time.Since(startTime))
	}
	for iteration := 0; b.Loop(); iteration++ {
		teamPrefix := fmt.Sprintf("run%d-team", iteration)
		service := "org1/" + teamPrefix + "7/service7"
		writeFile(b, path, buildTeamsFile("org1", teamPrefix, 25, 20))
		timeCommand("525 grants to add", "apply", path)
		timeCommand("No changes", "diff", path)
		timeCommand(service+"/", "export")
		timeCommand(service+"/", "list", "--grantee", service)
	}
	for command, duration := range longestTimes {
		b.ReportMetric(duration.Seconds(), command+"-max-s")
	}
}
