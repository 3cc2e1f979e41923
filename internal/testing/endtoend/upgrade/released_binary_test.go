package upgrade

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

var releasedBinary = flag.String("released-binary", "", "the absolute `path` of v0.4.0's heptad")

const releasedKey = "org1/default/released"

func runReleasedCommand(clusterDirectory string, arguments ...string) error {
	arguments = append(arguments, "--config", filepath.Join(clusterDirectory, "org1", "client.toml"))
	if output, err := exec.Command(*releasedBinary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// createReleasedCluster returns the directory of a stopped cluster that only the released binary has written.
func createReleasedCluster(t *testing.T) string {
	directory := t.TempDir()
	command := exec.Command(*releasedBinary, "dev", "--dir", directory, "--gateways", "1")
	require.NoError(t, command.Start())
	defer func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	}()
	endtoend.WaitUntil(t, func() error { return runReleasedCommand(directory, "kv", "put", releasedKey, "value") })
	return directory
}

// startReleasedCluster returns a cluster whose processes all run the released binary.
func startReleasedCluster(t *testing.T) (f *fixture, currentBinary string) {
	if *releasedBinary == "" {
		t.Skip("-released-binary is not set: run `make test-upgrade`")
	}
	currentBinary, err := exec.LookPath("heptad")
	require.NoError(t, err)
	c := endtoend.StartCluster(t, endtoend.Options{Directory: createReleasedCluster(t), Binary: *releasedBinary})
	return &fixture{Cluster: c, t: t, session: c.OpenSession(0)}, currentBinary
}

func (f *fixture) runOperations(binaryPath, name string) {
	f.t.Helper()
	scriptPath, err := filepath.Abs("testdata/operations.sh")
	require.NoError(f.t, err)
	command := exec.Command("bash", scriptPath, binaryPath, f.Directory, name)
	command.Dir = f.t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// requireEqualStates requires that every replica computes the same digest for a new checkpoint, from its original disk.
func (f *fixture) requireEqualStates() {
	f.t.Helper()
	checkpoint, err := f.session.RequestCheckpoint(endtoend.NewContext(f.t))
	require.NoError(f.t, err)
	credential, err := config.LoadCredential(f.Companies[0].OperatorPath)
	require.NoError(f.t, err)
	pool := connpool.NewPool(connpool.Config{ClusterID: f.Genesis.ClusterID, Members: f.Genesis.Epoch.MemberList})
	defer pool.Close()
	session, companiesByDigest := pool.NewSession(credential), map[string][]string{}
	for member, company := range f.Companies {
		var part *wire.BackupPart
		endtoend.WaitUntil(f.t, func() error {
			part, err = session.FetchBackupPart(endtoend.NewContext(f.t), member, checkpoint.Sequence, nil)
			return err
		})
		digest := fmt.Sprint(wire.Digest(part.StateDigest))
		companiesByDigest[digest] = append(companiesByDigest[digest], company.Name)
		require.NoDirExists(f.t, filepath.Join(company.Replica.DataDirectory, "corrupt-1"))
	}
	require.Len(f.t, companiesByDigest, 1)
}

func TestReleasedClusterUpgradesUnderLoad(t *testing.T) {
	f, currentBinary := startReleasedCluster(t)
	f.load = endtoend.StartLoad(t, 1, f.OpenSession(0))
	// With three or four companies upgraded, each quorum has both builds. So a different result or answer fails a command.
	clientBinaryByUpgradedCount := map[int]string{3: *releasedBinary, 4: currentBinary}
	for _, member := range endtoend.AllMembers {
		f.installBinary(member, currentBinary)
		if clientBinary, isMixed := clientBinaryByUpgradedCount[member+1]; isMixed {
			f.runOperations(clientBinary, fmt.Sprint("mixed-", member))
			f.requireEqualStates()
		}
	}
	for version := uint32(2); version <= rules.MaxProtocolVersion; version++ {
		for member := range f.Genesis.Epoch.GetQuorumSize() {
			f.RequireCommand(member, "proposal", "protocol", fmt.Sprint(version))
		}
	}
	f.runOperations(*releasedBinary, "upgraded")
	f.requireEqualStates()
	endtoend.RequireSavedWrites(t, f.session, f.load.Stop())
	endtoend.RequireValue(t, f.session, releasedKey, []byte("value"))
}

// revokeAuthorities revokes as many new CAs of a member as an epoch lists.
func (f *fixture) revokeAuthorities(member int, session *client.Session) {
	rootPath := filepath.Join(f.Companies[member].Directory, provisioning.RootFile)
	root, err := provisioning.GetKeyDecrypter().LoadAuthority(rootPath)
	require.NoError(f.t, err)
	var group errgroup.Group
	group.SetLimit(8)
	for range wire.MaxListedRevocationCount {
		validity := pki.NewValidity(time.Now(), time.Hour, time.Minute)
		authority, err := root.IssueAuthority(signature.GenerateKey(rand.Reader), validity)
		require.NoError(f.t, err)
		group.Go(func() error {
			_, err := session.RevokeCertificate(endtoend.NewContext(f.t), authority.Certificate)
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func TestReleasedClusterWithLongEpochServesAgain(t *testing.T) {
	f, currentBinary := startReleasedCluster(t)
	correctMembers, faultyMembers := endtoend.AllMembers[:5], endtoend.AllMembers[5:]
	for _, member := range faultyMembers {
		f.revokeAuthorities(member, f.OpenSession(member))
	}
	f.KillReplicas(faultyMembers...)
	for range 2 {
		for _, member := range faultyMembers {
			f.RequireCommand(member, "member", "revoke", f.Companies[member].Name, "--timeout", "30s")
		}
	}
	err := runReleasedCommand(f.Directory, "kv", "get", releasedKey, "--timeout", "3s")
	require.ErrorContains(t, err, "limit 16384")

	for _, member := range correctMembers {
		for _, process := range f.Companies[member].GetProcesses() {
			process.Stop()
			f.startProcess(process, currentBinary)
		}
	}
	f.WaitUntilServing(correctMembers...)
	endtoend.RequireValue(t, f.OpenSession(0), releasedKey, []byte("value"))
	endtoend.PutValue(t, f.OpenSession(1), "org2/default/upgraded", []byte("value"))

	// A suspension removes the member's fingerprints from the epoch, which the released client then accepts.
	for _, member := range correctMembers[:3] {
		f.RequireCommand(member, "member", "suspend", "org7", "--timeout", "30s")
	}
	require.NoError(t, runReleasedCommand(f.Directory, "kv", "get", releasedKey, "--timeout", "30s"))
}
