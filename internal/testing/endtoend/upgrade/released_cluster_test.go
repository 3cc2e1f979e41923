package upgrade

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	releasedBinary = flag.String("released-binary", "", "the absolute `path` of v0.5.0's heptad")
	earlierBinary  = flag.String("earlier-binary", "", "the absolute `path` of v0.4.0's heptad")
)

const (
	releasedKey   = "org1/default/released"
	maxErrorBytes = 4 << 10
)

// releasedFixture is a cluster that a released binary has created. Its session has this build's client protocol.
type releasedFixture struct {
	fixture
	oldBinary, newBinary string
}

// runBinary runs a command as the operator of a company in clusterDirectory. The error includes the end of the output.
func runBinary(binaryPath, clusterDirectory string, member int, arguments ...string) (string, error) {
	configPath := filepath.Join(clusterDirectory, fmt.Sprint("org", member+1), "client.toml")
	output, err := exec.Command(binaryPath, append(arguments, "--config", configPath)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("heptad %v: %w: %s", arguments, err, output[max(0, len(output)-maxErrorBytes):])
	}
	return string(output), nil
}

// createReleasedCluster returns the directory of a stopped cluster that only binaryPath has written.
func createReleasedCluster(t *testing.T, binaryPath string) string {
	directory := t.TempDir()
	command := exec.Command(binaryPath, "dev", "--dir", directory, "--gateways", "1")
	require.NoError(t, command.Start())
	defer func() {
		require.NoError(t, command.Process.Signal(os.Interrupt))
		require.NoError(t, command.Wait())
	}()
	endtoend.WaitUntil(t, func() error {
		_, err := runBinary(binaryPath, directory, 0, "kv", "put", releasedKey, "value")
		return err
	})
	return directory
}

// startReleasedCluster returns a serving cluster whose processes all run oldBinary.
func startReleasedCluster(t *testing.T, oldBinary string) *releasedFixture {
	if oldBinary == "" {
		t.Skip("the flag with the released binary is not set: run `make test-upgrade`")
	}
	newBinary, err := exec.LookPath("heptad")
	require.NoError(t, err)
	c := endtoend.StartCluster(t, endtoend.Options{Directory: createReleasedCluster(t, oldBinary), Binary: oldBinary})
	f := &releasedFixture{oldBinary: oldBinary, newBinary: newBinary}
	f.fixture = fixture{Cluster: c, t: t, session: c.OpenSession(0)}
	f.requireOutput(oldBinary, 0, "member", "safe-to-stop", "--spare", "1", "--wait")
	return f
}

// requireOutput returns the output of a command that must succeed.
func (f *releasedFixture) requireOutput(binaryPath string, member int, arguments ...string) string {
	f.t.Helper()
	arguments = append(arguments, "--timeout", endtoend.OperationTimeout.String())
	output, err := runBinary(binaryPath, f.Directory, member, arguments...)
	require.NoError(f.t, err)
	return output
}

// restartTogether restarts processes from binaryPath, all at once, and waits until they listen.
func (f *releasedFixture) restartTogether(binaryPath string, processes ...*devcluster.Process) {
	f.t.Helper()
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error {
			process.Stop()
			process.Command[0] = binaryPath
			if err := process.Start(); err != nil {
				return err
			}
			return process.WaitUntilListening(endtoend.NewContext(f.t))
		})
	}
	require.NoError(f.t, group.Wait())
}

func (f *releasedFixture) listReplicas(members ...int) (processes []*devcluster.Process) {
	for _, member := range members {
		processes = append(processes, f.Companies[member].Replica)
	}
	return processes
}

// listGatewaysAndIssuers returns those of every company.
func (f *releasedFixture) listGatewaysAndIssuers() (processes []*devcluster.Process) {
	for _, company := range f.Companies {
		processes = append(append(processes, company.Gateways...), company.Issuers...)
	}
	return processes
}

// runOperations runs many kinds of write and query, and then has every replica compare its state at a checkpoint.
func (f *releasedFixture) runOperations(binaryPath, name string) {
	f.t.Helper()
	scriptPath, err := filepath.Abs("testdata/operations.sh")
	require.NoError(f.t, err)
	command := exec.Command("bash", scriptPath, binaryPath, f.Directory, name)
	command.Dir = f.t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	f.requireOutput(binaryPath, middleMembers[0], "backup", "create", filepath.Join(command.Dir, "backup"))
}

// requireEqualStates requires that every replica computes the same digest for a new checkpoint, from its original disk.
func (f *releasedFixture) requireEqualStates() {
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

// startClient runs a command of org1's operator until the test ends, or its Stop.
func (f *releasedFixture) startClient(binaryPath string, arguments ...string) *devcluster.Process {
	directory := f.t.TempDir()
	process := &devcluster.Process{
		Name: arguments[0], Command: append([]string{binaryPath}, arguments...),
		Environment: []string{"HEPTAD_CONFIG=" + f.Companies[0].ClientConfigPath},
		LogPath:     filepath.Join(directory, "log"), PIDPath: filepath.Join(directory, "pid"),
	}
	require.NoError(f.t, process.Start())
	f.t.Cleanup(process.Stop)
	return process
}
