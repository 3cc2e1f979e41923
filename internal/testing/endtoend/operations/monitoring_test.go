package operations_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/server/agent"
	"github.com/rivenmoor/heptad/internal/server/agent/agenttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	exitFailure  = 1
	exitUsage    = 2
	exitDenied   = 5
	exitNoQuorum = 6
)

// fetchPage returns status code 0 and the error's text if the server does not answer.
func (c *company) fetchPage(role, path string) (statusCode int, body string) {
	response, err := http.Get("http://" + c.metricsAddresses[role] + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}

func (c *company) waitForPage(role, path string, expectedCode int, expectedText string) {
	c.t.Helper()
	endtoend.WaitUntil(c.t, func() error {
		if statusCode, body := c.fetchPage(role, path); statusCode != expectedCode || !strings.Contains(body, expectedText) {
			return fmt.Errorf("%s: got %d %.200q, expected %d %q", path, statusCode, body, expectedCode, expectedText)
		}
		return nil
	})
}

// findLogRecords also requires that every line of the log is JSON.
func (c *company) findLogRecords(role, message string) (records []map[string]any) {
	content, err := os.ReadFile(c.processes[role].LogPath)
	require.NoError(c.t, err)
	for line := range strings.Lines(string(content)) {
		var record map[string]any
		require.NoError(c.t, json.Unmarshal([]byte(line), &record), line)
		if record["msg"] == message {
			records = append(records, record)
		}
	}
	return records
}

func checkEndpoints(t *testing.T, book *runbook) {
	c, metrics := book.companies[0], ""
	c.metricsAddresses["agent"] = porttest.ReserveAddress(t)
	defer delete(c.metricsAddresses, "agent")
	caller := agenttest.StartAgent(t, agent.Config{ClientConfigPath: c.variables["HEPTAD_CONFIG"], MetricsAddress: c.metricsAddresses["agent"]})
	caller.Require(t, http.StatusNotFound, http.MethodGet, "org1/data/default/absent", "")
	endtoend.WaitUntil(t, func() error { // A quorum need not include this replica.
		caller.Require(t, http.StatusOK, http.MethodPut, "org1/data/default/metrics", `{"data":{}}`)
		_, body := c.fetchPage("replica", "/metrics")
		for _, kind := range []string{"read", "write"} {
			if !strings.Contains(body, `heptad_replica_request_duration_seconds_count{company="org1",kind="`+kind+`",outcome="ok"}`) {
				return fmt.Errorf("the replica has timed no frame of kind=%s", kind)
			}
		}
		return nil
	})
	c.waitForPage("agent", "/metrics", http.StatusOK, `heptad_agent_request_duration_seconds_count{code="404",method="get"} 1`)
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.requireCommand(fmt.Sprintf("heptad backup create %[1]s --metrics-file %[1]s.prom", backupPath))
	require.Regexp(t, `(?m)^heptad_backup_timestamp_seconds [1-9]\d{9}$`, agenttest.ReadFile(t, backupPath+".prom"))
	for role := range c.metricsAddresses {
		c.waitForPage(role, "/v1/sys/health", http.StatusNotFound, "")
		c.waitForPage(role, "/livez", http.StatusOK, "ok")
		c.waitForPage(role, "/readyz", http.StatusOK, "ok")
		c.waitForPage(role, "/debug/pprof/", http.StatusNotFound, "")
		statusCode, body := c.fetchPage(role, "/metrics")
		require.Equal(t, http.StatusOK, statusCode, body)
		metrics += body
	}
	require.Contains(t, metrics, `heptad_issuer_calls_total{call="unwrap",outcome="ok"}`)
	require.Regexp(t, `heptad_replica_quota_used\{resource="keys"\} [1-9]`, metrics)
	require.Regexp(t, `heptad_replica_company_bytes_total\{company="org1",direction="sent"\} [1-9]`, metrics)
	require.Regexp(t, `heptad_replica_company_work_seconds_total\{company="org1",executor="worker"\} \S*[1-9]`, metrics)
	require.NotContains(t, metrics, "database-password")

	var alerts struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/alerts.yml")), &alerts))
	require.NotEmpty(t, alerts.Groups[0].Rules)
	for _, rule := range alerts.Groups[0].Rules {
		require.NotEmpty(t, rule.Expr, rule.Alert)
		for _, name := range regexp.MustCompile(`heptad_\w+`).FindAllString(rule.Expr, -1) {
			require.True(t, regexp.MustCompile("(?m)^"+name+"[ {]").MatchString(metrics), "%s names %s, which no process exports", rule.Alert, name)
		}
	}
	dashboard := readRepositoryFile(t, "deploy/dashboard.json")
	require.True(t, json.Valid([]byte(dashboard)))
	metrics += agenttest.ReadFile(t, backupPath+".prom")
	for _, name := range regexp.MustCompile(`heptad_\w+`).FindAllString(dashboard, -1) {
		if strings.HasPrefix(name, "heptad_rotator_") {
			continue // No rotator runs here. `make test-alerts` has one.
		}
		require.True(t, regexp.MustCompile("(?m)^"+name+"[ {]").MatchString(metrics), "no process exports %s", name)
	}
}

func TestEveryAlertNamesItsRunbookEntry(t *testing.T) {
	rules := strings.Split(readRepositoryFile(t, "deploy/alerts.yml"), "- alert: ")[1:]
	require.NotEmpty(t, rules)
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		require.Contains(t, rule, "runbook: docs/operations/alerts.md#"+strings.ToLower(name)+"\n")
		require.Contains(t, readRepositoryFile(t, "docs/operations/alerts.md"), "\n## "+name+"\n")
	}
}

func checkStatusWithFaults(t *testing.T, book *runbook) {
	const member = 6
	observer, faulty := book.companies[0], book.companies[member]
	for _, status := range book.waitUntilHealthy().Members {
		require.Greater(t, status.CertificateTimeLeft, 15*time.Minute)
		require.False(t, status.HasDeferredRevocation || status.AwaitsKey || status.IsKeyOverdue || status.Equivocation != nil, status.Company)
	}

	// Without its issuer the member cannot replace its keys, nor obtain an interim key (M7).
	faulty.processes["issuer"].Stop()
	observer.requireCommand("heptad member revoke org7")
	exitStatus, output := observer.runCommand("heptad member revoke org7")
	require.Zero(t, exitStatus, output)
	book.waitForStatus(func(status client.ClusterStatus) error {
		if !status.Members[member].AwaitsKey || status.Members[member].IsIssuerReachable {
			return errors.New("the status lacks the revocation or the issuer's outage")
		}
		return nil
	})
	observer.waitForPage("replica", "/metrics", http.StatusOK, `heptad_replica_member_awaits_key{member="org7"} 1`)

	book.waitForStatus(func(status client.ClusterStatus) error {
		if alarms := status.Members[member].Alarms; !strings.Contains(strings.Join(alarms, "\n"), "acknowledged its WAL position") {
			return errors.New("the status lacks the alarm about the position")
		}
		return nil
	})

	// A replica that waits for its issuer is alive, and not ready.
	faulty.runBlock("systemctl restart heptad-replica")
	faulty.waitForPage("replica", "/readyz", http.StatusServiceUnavailable, "waiting for its issuer")
	faulty.waitForPage("replica", "/livez", http.StatusOK, "ok")
	observer.requireCommand("heptad member safe-to-stop --wait")
	book.companies[5].processes["replica"].Stop()
	for line, expectedStatus := range map[string]int{"": exitNoQuorum, "org6 --wait": 0, "org6 --spare 1 --wait --timeout 300ms": exitNoQuorum, "org9": exitUsage} {
		exitStatus, output = observer.runCommand("heptad member safe-to-stop " + line)
		require.Equal(t, expectedStatus, exitStatus, "%s: %s", line, output)
	}

	book.companies[4].processes["replica"].Stop()
	exitStatus, output = observer.runCommand("heptad status")
	require.Equal(t, exitNoQuorum, exitStatus)
	require.Regexp(t, `org1 +\S+ +serving .* ok `, output)
	require.Regexp(t, `org5 +\S+ +unreachable`, output)
	require.Contains(t, output, "org7: ALARM: its last key was revoked")
	observer.waitForPage("replica", "/readyz", http.StatusServiceUnavailable, "3 voting peers")

	faulty.runBlock("systemctl start heptad-issuer")
	for _, c := range book.companies[4:6] {
		c.runBlock("systemctl start heptad-replica")
	}
	book.waitUntilHealthy()
	observer.waitForPage("replica", "/metrics", http.StatusOK, `heptad_replica_member_awaits_key{member="org7"} 0`)
}
