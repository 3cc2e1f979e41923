package operations_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster/porttest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// TestRunbook shares one cluster among its steps, and each depends on the previous one's success.
func TestRunbook(t *testing.T) {
	book := newRunbook(t, "setup", "gateways", "monitoring", "upgrades", "incidents", "backup", "restore")
	for _, step := range []struct {
		name string
		run  func(*testing.T, *runbook)
	}{
		{"set-up", runSetUp},
		{"file modes", checkFileModes},
		{"rolling restart", runRollingRestart},
		{"gateway", startGateway},
		{"endpoints and alert rules", checkEndpoints},
		{"revoked gateway", revokeGateway},
		{"status with faults", checkStatusWithFaults},
		{"stolen key", runStolenKey},
		{"taken-over host", runTakenOverHost},
		{"lost disk", runLostDisk},
		{"lost issuer", runLostIssuer},
		{"restore", runRestore},
	} {
		t.Log(step.name)
		step.run(t, book)
	}
	require.Empty(t, book.blocks, "blocks of docs/operations/ that no step runs")
}

func startGateway(t *testing.T, book *runbook) {
	c := book.companies[0]
	book.runNextBlock("Gateways", c)
	c.metricsAddresses["gateway"] = porttest.ReserveAddress(t)
	c.requireCommand(fmt.Sprintf(`echo 'metrics_address = "%s"' >> "$GATEWAY_HOME/gateway.toml"`, c.metricsAddresses["gateway"]))
	c.runBlock("systemctl restart heptad-gateway")
}

func revokeGateway(_ *testing.T, book *runbook) {
	c := book.companies[0]
	book.runNextBlock("Gateways", c)
	c.waitForPage("gateway", "/readyz", http.StatusServiceUnavailable, "0 links")
	c.runBlock("systemctl stop heptad-gateway")
	delete(c.metricsAddresses, "gateway")
}

func runSetUp(t *testing.T, book *runbook) {
	const heading = "Set-up"
	book.runNextBlock(heading, book.companies...)
	for _, c := range book.companies {
		book.sendFile(c, "descriptions/"+c.name+".json")
	}
	clusterIDs := book.runNextBlock(heading, book.companies...)
	for index, c := range book.companies {
		require.Equal(t, clusterIDs[0], clusterIDs[index])
		c.variables["CLUSTER_ID"] = strings.TrimSpace(clusterIDs[0])
	}
	book.runNextBlock(heading, book.companies...)
	for _, c := range book.companies {
		book.sendFile(c, "signatures/"+c.name+".json")
		for role, address := range c.metricsAddresses {
			c.requireCommand(fmt.Sprintf(`echo 'metrics_address = "%s"' >> "$DIR/%s.toml"`, address, role))
		}
	}
	book.runNextBlock(heading, book.companies...)
	book.waitUntilHealthy()
	for _, output := range book.runNextBlock(heading, book.companies...) {
		require.Equal(t, "hunter2", output)
	}
}

func runRollingRestart(t *testing.T, book *runbook) {
	session, before := book.companies[1].openSession(), book.waitUntilHealthy()
	load := endtoend.StartLoad(t, 2, session)
	load.WaitForProgress(1)
	book.runNextBlock("Upgrades and restarts", book.companies...)
	after := book.waitUntilHealthy()
	load.WaitForProgress(1)
	endtoend.RequireSavedWrites(t, session, load.Stop())
	require.Greater(t, after.View, before.View)
	for index, c := range book.companies {
		require.True(t, after.Members[index].StartTime.After(before.Members[index].StartTime))
		require.Len(t, c.findLogRecords("replica", "replica is stopping"), 1)
		require.NotEqual(t, "no_quorum", c.findLogRecords("replica", "replica is stopping")[0]["hand_over"])
	}
}

func runStolenKey(t *testing.T, book *runbook) {
	const member = 1
	c, before := book.companies[member], book.waitUntilHealthy().Members[member]
	book.runNextBlock("A stolen key", c)
	book.waitForStatus(func(status client.ClusterStatus) error {
		if after := status.Members[member]; after.KeyGeneration <= before.KeyGeneration || after.ActiveKey == before.ActiveKey {
			return errors.New("the member has not installed new keys")
		}
		return nil
	})

	c.requireCommand(`heptad workload token billing > token`)
	c.requireCommand(`heptad workload enroll --trust "$DIR/trust.toml" --issuer "$ISSUER_ADDRESS" --token-file token --dir billing`)
	c.requireCommand(`heptad namespace grant "$COMPANY/default" "$COMPANY/billing"`)
	const read = `heptad kv get "$COMPANY/default/database-password" --config billing/client.toml`
	require.Equal(t, "hunter2", c.requireCommand(read))
	book.runNextBlock("A stolen key", c)
	exitStatus, output := c.runCommand(read)
	require.Equal(t, exitDenied, exitStatus, output)
}

func runTakenOverHost(t *testing.T, book *runbook) {
	const heading, member = "A taken-over host", 2
	c := book.companies[member]
	book.runNextBlock(heading, c)
	book.waitForStatus(func(status client.ClusterStatus) error {
		if !status.Members[member].IsSuspended {
			return errors.New("the member is not suspended")
		}
		return nil
	})
	require.NoError(t, errors.Join(os.RemoveAll(c.variables["REPLICA_HOME"]), os.RemoveAll(c.variables["ISSUER_HOME"])))
	book.runNextBlock(heading, c)
	book.waitUntilHealthy()
	c.requireSecret()
}

func runLostDisk(t *testing.T, book *runbook) {
	const member = 3
	c, before := book.companies[member], book.waitUntilHealthy().Members[member]
	require.NoError(t, errors.Join(c.processes["replica"].Kill(), os.RemoveAll(c.variables["REPLICA_HOME"])))
	book.runNextBlock("A lost disk", c)
	// A status gives the keys of the epoch that f+1 members report, which can be a moment behind this member's.
	firstEpoch := book.waitUntilHealthy().Members[member].Epoch
	require.Greater(t, firstEpoch, before.Epoch)
	after := book.waitForStatus(func(status client.ClusterStatus) error {
		if status.Epoch < firstEpoch {
			return fmt.Errorf("the confirmed epoch is %d, expected %d", status.Epoch, firstEpoch)
		}
		return nil
	})
	require.Greater(t, after.Members[member].KeyGeneration, before.KeyGeneration)
}

func runLostIssuer(t *testing.T, book *runbook) {
	c := book.companies[4]
	require.NoError(t, c.processes["issuer"].Kill())
	c.requireCommand(`rm -r "$ISSUER_HOME" "$DIR"/keys/issuer-*.pem`)
	book.runNextBlock("A lost issuer", c)
	book.waitUntilHealthy()
	c.requireSecret()
}

func runRestore(t *testing.T, book *runbook) {
	const heading = "Restore"
	planner, approvers := book.companies[0], book.companies[1:6]
	planner.requireCommand(`heptad namespace grant "$COMPANY/default" org7`)
	planner.runBlock(book.blocks["Backups"][0])
	planner.requireCommand(`heptad kv put "$COMPANY/default/after-first-backup" saved`)
	book.runNextBlock("Backups", planner)
	planner.requireCommand(`heptad kv put "$COMPANY/default/after-last-backup" saved`)
	book.waitUntilHealthy()
	planner.requireCommand(`mkdir approvals; echo "of an earlier restore" > approvals/org7.approval`)
	for _, c := range book.companies[2:] {
		require.NoError(t, errors.Join(c.processes["replica"].Kill(), os.RemoveAll(c.variables["REPLICA_HOME"])))
	}
	book.runNextBlock(heading, book.companies...)
	survivors := book.companies[:2]
	book.runNextBlock(heading, survivors...)
	for _, c := range survivors {
		book.sendFile(c, "sources/"+c.name+".backup")
	}
	book.runNextBlock(heading, planner)
	var plan map[string]any
	output := planner.requireCommand(
		`heptad restore plan --dir "$DIR" $(printf -- '--source %s ' sources/*) --output repeated.bin --json`)
	require.NoError(t, json.Unmarshal([]byte(output), &plan))
	for _, c := range book.companies {
		c.variables["SOURCE"], c.variables["DIGEST"] = plan["source"].(string), plan["state_digest"].(string)
	}
	book.sendFile(planner, "plan.bin")
	book.runNextBlock(heading, approvers...)
	for _, c := range approvers {
		book.sendFile(c, "approvals/"+c.name+".approval")
	}
	book.runNextBlock(heading, book.companies...) // With --dry-run.
	book.runNextBlock(heading, book.companies...)
	book.runNextBlock(heading, book.companies...)
	book.waitUntilHealthy()
	const sharedRead = `heptad kv get org1/default/after-last-backup`
	exitStatus, output := book.companies[6].runCommand(sharedRead)
	require.Equal(t, exitDenied, exitStatus, output)
	book.runNextBlock(heading, book.companies...)
	require.Equal(t, "saved", book.companies[6].requireCommand(sharedRead))
	require.Equal(t, "saved", planner.requireCommand(`heptad kv get "$COMPANY/default/after-last-backup"`))
	require.Equal(t, "saved", planner.requireCommand(`heptad kv get "$COMPANY/default/after-first-backup"`))
	for _, c := range book.companies {
		c.requireSecret()
		require.NotContains(t, c.requireCommand(`grep '^cluster_id' "$DIR/trust.toml"`), c.variables["CLUSTER_ID"])
	}
}
