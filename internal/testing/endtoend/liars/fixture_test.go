// Package liars_test checks whom `heptad status` and the agent's metrics name as lying, on real processes.
package liars_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/command"
)

// byzantineArgument makes the test binary run as `heptad-harness replica`.
const byzantineArgument = "byzantine-replica"

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != byzantineArgument {
		endtoend.RunTests(m)
		return
	}
	replica := command.NewReplicaCommand()
	replica.SetArgs(os.Args[2:])
	if replica.Execute() != nil {
		os.Exit(1)
	}
}

type fixture struct {
	*endtoend.Cluster
	t *testing.T
}

// startCluster returns a cluster in which setMode can switch the replicas of members.
func startCluster(t *testing.T, members ...int) *fixture {
	f := &fixture{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t}
	binary, err := os.Executable()
	require.NoError(t, err)
	f.KillReplicas(members...)
	for _, member := range members {
		replica := f.Companies[member].Replica
		replica.Command = []string{binary, byzantineArgument, "--config", replica.ConfigPath, "--control-file", f.getControlPath(member)}
	}
	f.StartReplicas(members...)
	f.WaitUntilServing(endtoend.AllMembers...)
	f.WaitUntilExecuted(f.GetStatus().Sequence+1, endtoend.AllMembers...)
	return f
}

func (f *fixture) getControlPath(member int) string {
	return filepath.Join(f.Companies[member].Directory, "replica.control")
}

func (f *fixture) setMode(member int, mode string) {
	_, err := byzantine.SetRemoteMode(f.t.Context(), f.getControlPath(member), mode)
	require.NoError(f.t, err)
}

// runStatus returns the companies that `heptad status --json` names, and why it compared no answers.
func (f *fixture) runStatus() (liars []string, checkError string) {
	var record struct {
		Members []struct {
			Company string `json:"company"`
			IsLying bool   `json:"is_lying"`
		} `json:"members"`
		CheckError string `json:"check_error"`
	}
	result := f.RunCommand(0, "status", "--json")
	require.NoError(f.t, json.Unmarshal([]byte(result.Stdout), &record), result.Stderr)
	require.Len(f.t, record.Members, endtoend.ReplicaCount)
	for _, member := range record.Members {
		if member.IsLying {
			liars = append(liars, member.Company)
		}
	}
	return liars, record.CheckError
}

type monitoredAgent struct {
	agenttest.Caller
	t              *testing.T
	metricsAddress string
}

func (f *fixture) startAgent(t *testing.T) *monitoredAgent {
	address := porttest.ReserveAddress(t)
	caller := agenttest.StartAgent(t, agent.Config{ClientConfigPath: f.Companies[0].ClientConfigPath, MetricsAddress: address})
	return &monitoredAgent{Caller: caller, t: t, metricsAddress: address}
}

func (a *monitoredAgent) fetchMetrics() string {
	response, err := http.Get("http://" + a.metricsAddress + "/metrics")
	require.NoError(a.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(a.t, err)
	return string(content)
}

func (a *monitoredAgent) waitForFirstCheck() {
	endtoend.WaitUntil(a.t, func() error {
		if pattern := `(?m)^heptad_agent_last_member_check_timestamp_seconds [1-9]`; !regexp.MustCompile(pattern).MatchString(a.fetchMetrics()) {
			return fmt.Errorf("no metric matches %s", pattern)
		}
		return nil
	})
}

// listAlertingMembers returns the members for which the counter of the rule HeptadMemberLying is above zero.
func (a *monitoredAgent) listAlertingMembers() (members []string) {
	rules := agenttest.ReadFile(a.t, "../../../../deploy/alerts.yml")
	rule := regexp.MustCompile(`(?s)alert: HeptadMemberLying\n.*?increase\((heptad_\w+)\[`).FindStringSubmatch(rules)
	require.NotNil(a.t, rule)
	samples := regexp.MustCompile(`(?m)^`+rule[1]+`\{.*member="(\w+)"\} (\S+)$`).FindAllStringSubmatch(a.fetchMetrics(), -1)
	require.Len(a.t, samples, 2*endtoend.ReplicaCount)
	for _, sample := range samples {
		if sample[2] != "0" {
			members = append(members, sample[1])
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// waitForAlerts waits for at most endtoend.OperationTimeout, which is 30 s.
func (a *monitoredAgent) waitForAlerts(expected ...string) {
	endtoend.WaitUntil(a.t, func() error {
		if members := a.listAlertingMembers(); !slices.Equal(members, expected) {
			return fmt.Errorf("the metrics name %v, expected %v", members, expected)
		}
		return nil
	})
}
