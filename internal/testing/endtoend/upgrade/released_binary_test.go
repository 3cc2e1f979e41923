package upgrade

import (
	"context"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The three groups of replicas in CHANGELOG.md's procedure. The first includes the primary.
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

// switchRules approves each protocol version from firstVersion on.
func (f *releasedFixture) switchRules(firstVersion uint32) {
	for version := firstVersion; version <= rules.MaxProtocolVersion; version++ {
		for member := range f.Genesis.Epoch.GetQuorumSize() {
			f.RequireCommand(member, "proposal", "protocol", fmt.Sprint(version))
		}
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

	// The released binary opens all that this build has stored.
	f.restartTogether(f.oldBinary, f.listReplicas(lastMembers...)...)
	t.Logf("return_outage=%s", load.measureOutage(oldAgent, func() { f.switchQuorum(f.oldBinary) }))
	f.restartTogether(f.oldBinary, f.listReplicas(firstMembers...)...)
	oldDeliveries.waitForValue("second", "first\nstopped\nsecond\n")
	f.runOperations(f.oldBinary, "returned")
	require.Contains(t, f.requireOutput(f.oldBinary, 0, "audit"), "org1/new-quorum/key")
	require.Contains(t, f.requireOutput(f.oldBinary, 0, "audit", "reads"), "org1/new-quorum/shared/a")
	require.NoError(t, newDeliveries.checkValue("second", "first\nstopped\nsecond\n"))

	f.upgradeFirstReplicas()
	t.Logf("second_upgrade_outage=%s", load.measureOutage(newAgent, func() { f.switchQuorum(f.newBinary) }))
	f.upgradeLastReplicas()
	f.switchRules(3)
	load.waitForWrites(newAgent)
	load.requireSavedWrites()
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}

func TestReleasedClusterOfProtocolVersion1UpgradesUnderLoad(t *testing.T) {
	f := startReleasedCluster(t, *earlierBinary)
	oldAgent, newAgent := f.startAgent(f.oldBinary), f.startAgent(f.newBinary)
	load := f.startAgentLoad(oldAgent, newAgent)
	f.upgradeFirstReplicas()
	f.runOperations(f.oldBinary, "old-quorum")
	load.waitForWrites(oldAgent)
	f.switchQuorum(f.newBinary)
	f.runOperations(f.newBinary, "new-quorum")
	f.upgradeLastReplicas()
	f.switchRules(2)
	load.waitForWrites(newAgent)
	load.requireSavedWrites()
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}

// revokeAuthorities revokes as many new CAs of a member as an epoch lists.
func (f *releasedFixture) revokeAuthorities(member int) {
	rootPath := filepath.Join(f.Companies[member].Directory, provisioning.RootFile)
	root, err := provisioning.GetKeyDecrypter().LoadAuthority(rootPath)
	require.NoError(f.t, err)
	var group errgroup.Group
	group.SetLimit(8)
	directory := f.t.TempDir()
	for index := range wire.MaxListedRevocationCount {
		validity := pki.NewValidity(time.Now(), time.Hour, time.Minute)
		authority, err := root.IssueAuthority(signature.GenerateKey(rand.Reader), validity)
		require.NoError(f.t, err)
		path := filepath.Join(directory, fmt.Sprint(index, ".pem"))
		content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate.Raw})
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
		group.Go(func() error {
			_, err := runBinary(f.oldBinary, f.Directory, member, "company", "revoke-certificate", path, "--timeout", "30s")
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func TestReleasedClusterWithLongEpochServesAgain(t *testing.T) {
	f := startReleasedCluster(t, *earlierBinary)
	correctMembers, faultyMembers := endtoend.AllMembers[:5], endtoend.AllMembers[5:]
	for _, member := range faultyMembers {
		f.revokeAuthorities(member)
	}
	f.KillReplicas(faultyMembers...)
	endtoend.WaitUntil(t, func() error {
		for _, member := range faultyMembers { // The epoch that follows can be too long for the command itself.
			_, _ = runBinary(f.oldBinary, f.Directory, member, "member", "revoke", f.Companies[member].Name, "--timeout", "3s")
		}
		_, err := runBinary(f.oldBinary, f.Directory, 0, "kv", "get", releasedKey, "--timeout", "3s")
		if err == nil || !strings.Contains(err.Error(), "limit 16384") {
			return errors.Join(errors.New("the epoch is not too long for the released client"), err)
		}
		return nil
	})

	f.restartTogether(f.newBinary, append(f.listReplicas(correctMembers...), f.listGatewaysAndIssuers()...)...)
	f.WaitUntilServing(correctMembers...)
	endtoend.RequireValue(t, f.OpenSession(0), releasedKey, []byte("value"))
	endtoend.PutValue(t, f.OpenSession(1), "org2/default/upgraded", []byte("value"))
}
