package upgrade

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

// The three groups of replicas in the procedure of CHANGELOG.md. The first includes the primary.
var firstMembers, middleMembers, lastMembers = []int{0, 1}, []int{2, 3, 4}, []int{5, 6}

// upgradeFirstReplicas leaves old clients a quorum, whose writes both builds execute.
func (f *releasedFixture) upgradeFirstReplicas() {
	for _, replica := range f.listReplicas(firstMembers...) {
		f.restartTogether(f.newBinary, replica)
	}
}

// switchQuorum gives the clients of binaryPath a quorum, and takes it from the others.
func (f *releasedFixture) switchQuorum(binaryPath string) {
	f.restartTogether(binaryPath, append(f.listReplicas(middleMembers...), f.listGatewaysAndIssuers()...)...)
}

// upgradeLastReplicas ends with equal states, which both builds have computed.
func (f *releasedFixture) upgradeLastReplicas() {
	f.restartTogether(f.newBinary, f.listReplicas(lastMembers...)...)
	f.WaitUntilServing(endtoend.AllMembers...)
	f.requireEqualStates()
}

// switchRules approves the latest protocol version.
func (f *releasedFixture) switchRules() {
	for member := range f.Genesis.Epoch.GetQuorumSize() {
		f.requireOutput(f.newBinary, member, "proposal", "protocol", fmt.Sprint(rules.MaxProtocolVersion))
	}
	f.runOperations(f.newBinary, "switched")
	f.requireEqualStates()
}

// requireVersionError requires that a client of binaryPath gets no quorum, and names the end to upgrade.
func (f *releasedFixture) requireVersionError(binaryPath, expected string) {
	f.t.Helper()
	endtoend.WaitUntil(f.t, func() error { // A starved client may time out before any handshake ends.
		_, err := runBinary(binaryPath, f.Directory, 0, "kv", "get", releasedKey, "--timeout", "3s")
		require.ErrorContains(f.t, err, "exit status 6")
		if strings.Contains(err.Error(), expected) {
			return nil
		}
		return err
	})
}

func TestReleasedClusterUpgradesUnderLoadAndGoesBack(t *testing.T) {
	const tooOld = "the server needs a later version than this process's wire version 4; upgrade this process"
	const tooNew = "the server has only earlier versions than this process's wire version 5; upgrade the server"
	f := startReleasedCluster(t, *releasedBinary)
	f.requireOutput(f.oldBinary, 0, "kv", "put", deliveredKey, "first")
	oldAgent, newAgent := f.startAgent(f.oldBinary), f.startAgent(f.newBinary)
	load := f.startAgentLoad(oldAgent, newAgent)
	oldDeliveries, newDeliveries := f.startDeliveries(f.oldBinary), f.startDeliveries(f.newBinary)
	oldDeliveries.waitForValue("first", "first\n")
	load.waitForWrites(oldAgent)
	waitingRead := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := f.session.Get(ctx, releasedKey)
		waitingRead <- err
	}()
	f.requireVersionError(f.newBinary, tooNew)

	t.Logf("first_replicas_outage=%s", load.measureOutage(oldAgent, f.upgradeFirstReplicas))
	f.runOperations(f.oldBinary, "old-quorum")
	f.requireVersionError(f.newBinary, tooNew)
	require.Empty(t, waitingRead)

	t.Logf("upgrade_outage=%s", load.measureOutage(newAgent, func() { f.switchQuorum(f.newBinary) }))
	require.NoError(t, <-waitingRead)
	newDeliveries.waitForValue("first", "first\n")
	f.runOperations(f.newBinary, "new-quorum")
	f.requireVersionError(f.oldBinary, tooOld)
	f.upgradeLastReplicas()
	f.requireVersionError(f.oldBinary, tooOld)
	f.requireOutput(f.newBinary, 0, "kv", "put", deliveredKey, "second")
	newDeliveries.waitForValue("second", "first\nstopped\nsecond\n")
	require.NoError(t, oldDeliveries.checkValue("first", "first\n"))

	// The released binary opens all that this build has stored, except for the audit records of reads.
	f.restartTogether(f.oldBinary, f.listReplicas(lastMembers...)...)
	t.Logf("return_outage=%s", load.measureOutage(oldAgent, func() { f.switchQuorum(f.oldBinary) }))
	f.restartTogether(f.oldBinary, f.listReplicas(firstMembers...)...)
	returnTime := time.Now().Format(time.RFC3339Nano)
	oldDeliveries.waitForValue("second", "first\nstopped\nsecond\n")
	f.runOperations(f.oldBinary, "returned")
	require.Contains(t, f.requireOutput(f.oldBinary, 0, "audit"), "org1/new-quorum/key")
	require.Contains(t, f.requireOutput(f.oldBinary, 0, "audit", "reads", "--since", returnTime), "org1/returned/shared/a")
	require.NoError(t, newDeliveries.checkValue("second", "first\nstopped\nsecond\n"))

	f.upgradeFirstReplicas()
	t.Logf("second_upgrade_outage=%s", load.measureOutage(newAgent, func() { f.switchQuorum(f.newBinary) }))
	f.upgradeLastReplicas()
	reads := f.requireOutput(f.newBinary, 0, "audit", "reads", "--prefix", "org1/")
	for _, phase := range []string{"old-quorum", "new-quorum", "returned"} {
		require.Contains(t, reads, "org1/"+phase+"/shared/a")
	}
	f.switchRules()
	load.waitForWrites(newAgent)
	load.requireSavedWrites()
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}
