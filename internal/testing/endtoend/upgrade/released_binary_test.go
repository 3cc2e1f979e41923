package upgrade

import (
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
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

func TestReleasedClusterOfProtocolVersion1UpgradesUnderLoad(t *testing.T) {
	f := startReleasedCluster(t, *earlierBinary)
	oldAgent, newAgent := f.startAgent(f.oldBinary), f.startAgent(f.newBinary)
	load := f.startAgentLoad(oldAgent, newAgent)
	// The primary hands over to an upgraded member, which must order the writes that the other members forward.
	f.upgradeFirstReplicas()
	f.runOperations(f.oldBinary, "mixed")
	load.waitForWrites(oldAgent)
	exportArguments := []string{"kv", "export", "org1/mixed", "--format", "json"}
	expectedExport := f.requireOutput(f.oldBinary, 0, exportArguments...)
	// A block is a write that protocol version 1 allows.
	requireBlockAndExport := func(binaryPath, workload string) {
		f.requireOutput(binaryPath, 0, "namespace", "block", "org1/mixed", "org2/"+workload)
		require.Contains(t, f.requireOutput(binaryPath, 0, "namespace", "show", "org1/mixed"), workload)
		require.JSONEq(t, expectedExport, f.requireOutput(binaryPath, 0, exportArguments...))
	}
	requireBlockAndExport(f.oldBinary, "blocked-by-old-quorum")
	f.switchQuorum(f.newBinary)
	requireBlockAndExport(f.newBinary, "blocked-by-new-quorum")
	f.upgradeLastReplicas()
	f.switchFromVersion1(endtoend.AllMembers)
	f.switchRules()
	load.waitForWrites(newAgent)
	load.requireSavedWrites()
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}

// switchFromVersion1 runs the command that the refusal of a put names, as q of members.
func (f *releasedFixture) switchFromVersion1(members []int) {
	_, err := runBinary(f.newBinary, f.Directory, 0, "kv", "put", "org1/default/refused", "value", "--timeout", "1m")
	require.ErrorContains(f.t, err, "`heptad proposal protocol 2`")
	for _, member := range members[:f.Genesis.Epoch.GetQuorumSize()] {
		f.requireOutput(f.newBinary, member, "proposal", "protocol", "2")
	}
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
			_, err := runBinary(f.oldBinary, f.Directory, member, "company", "revoke-certificate", path, "--timeout", "2m")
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
		for _, member := range faultyMembers { // The resulting epoch can be too long for the command itself.
			company := f.Companies[member].Name
			_, _ = runBinary(f.oldBinary, f.Directory, member, "member", "revoke", company, "--timeout", "3s")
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
	f.switchFromVersion1(correctMembers)
	endtoend.PutValue(t, f.OpenSession(1), "org2/default/upgraded", []byte("value"))
}
