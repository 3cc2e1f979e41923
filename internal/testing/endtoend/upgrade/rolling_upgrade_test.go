package upgrade

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

type fixture struct {
	*endtoend.Cluster
	t       *testing.T
	load    *endtoend.Load
	session *client.Session
}

// installBinary restarts each process of a company from binaryPath, as docs/operations/upgrades.md describes.
func (f *fixture) installBinary(member int, binaryPath string) {
	f.t.Helper()
	f.RequireCommand(member, "member", "safe-to-stop", "--wait", "--timeout", "30s")
	for _, process := range f.Companies[member].GetProcesses() {
		process.Stop()
		f.startProcess(process, binaryPath)
	}
	f.WaitUntilServing(member)
	if f.load != nil {
		f.load.WaitForProgress(2)
	}
}

func (f *fixture) startProcess(process *devcluster.Process, binaryPath string) {
	f.t.Helper()
	process.Command[0] = binaryPath
	require.NoError(f.t, process.Start())
	require.NoError(f.t, process.WaitUntilListening(endtoend.NewContext(f.t)))
}

// requireRules requires whether a put executes under the next release's revision, at each of members.
func (f *fixture) requireRules(isNextExpected bool, members ...int) {
	f.t.Helper()
	write := endtoend.PutValue(f.t, f.session, "org1/default/probe", []byte("value"))
	f.WaitUntilExecuted(write.Receipt.Sequence, members...)
	secret, err := f.session.Get(endtoend.NewContext(f.t), write.Key)
	require.NoError(f.t, err)
	require.Equal(f.t, isNextExpected, secret.CreatedAt.Nanosecond() == 0, "created_time=%s", secret.CreatedAt)
}

// requireUnsupportedProtocol requires that a stopped replica exits by itself under binaryPath, and keeps its data.
func (f *fixture) requireUnsupportedProtocol(member int, binaryPath string) {
	f.t.Helper()
	company := f.Companies[member]
	output, err := exec.CommandContext(endtoend.NewContext(f.t), binaryPath, company.Replica.Command[1:]...).CombinedOutput()
	require.EqualError(f.t, err, "exit status 1", "%s", output)
	require.Contains(f.t, string(output), fmt.Sprintf("the cluster uses version %d and this build supports up to %d; install a newer heptad",
		rules.MaxProtocolVersion+1, rules.MaxProtocolVersion))
	require.NoDirExists(f.t, filepath.Join(company.Directory, "replica", "corrupt-1"))
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	const lastMember, quorumSize = 6, 5
	nextBinary, nextVersion := buildNextRelease(t), fmt.Sprint(rules.MaxProtocolVersion+1)
	c := endtoend.StartCluster(t, endtoend.Options{GatewayCount: 1, RotationInterval: time.Minute})
	currentBinary := c.Companies[0].Replica.Command[0]
	f := &fixture{Cluster: c, t: t, session: c.OpenSession(0)}
	f.load = endtoend.StartLoad(t, 2, c.OpenSession(0), c.OpenSession(3), c.OpenSession(lastMember))

	refused := c.RunCommand(0, "proposal", "protocol", nextVersion)
	require.Contains(t, refused.Stderr, "upgrade it first")
	nextClient := exec.Command(nextBinary, "--config", c.Companies[0].ClientConfigPath, "kv", "put", "org1/default/next", "value")
	output, err := nextClient.CombinedOutput()
	require.NoError(t, err, "the next release's client needs no upgraded server: %s", output)

	for _, member := range endtoend.AllMembers {
		f.installBinary(member, nextBinary)
	}
	for member := range quorumSize - 1 {
		c.RequireCommand(member, "proposal", "protocol", nextVersion)
	}
	f.requireRules(false, endtoend.AllMembers...)

	// Before the switch, the earlier release runs on the data directories of the later one.
	f.installBinary(lastMember, currentBinary)
	f.requireRules(false, endtoend.AllMembers...)

	c.Companies[lastMember].Replica.Stop()
	c.RequireCommand(quorumSize-1, "proposal", "protocol", nextVersion)
	f.load.WaitForProgress(2)
	f.requireRules(true, endtoend.AllMembers[:lastMember]...)

	// This replica learns of the switch from its peers, and after its upgrade from its own WAL.
	for range 2 {
		c.Companies[lastMember].Replica.Stop()
		f.requireUnsupportedProtocol(lastMember, currentBinary)
		f.startProcess(c.Companies[lastMember].Replica, nextBinary)
		c.WaitUntilServing(lastMember)
		f.requireRules(true, endtoend.AllMembers...)
	}

	// Without two others, every quorum includes the replica that went back and forth.
	c.Companies[1].Replica.Stop()
	c.Companies[2].Replica.Stop()
	f.load.WaitForProgress(2)
	writes := f.load.Stop()
	t.Logf("saved_write_count=%d", len(writes))
	sessions := map[string]*client.Session{"org1": f.session, "org4": c.OpenSession(3), "org7": c.OpenSession(lastMember)}
	for _, write := range writes {
		endtoend.RequireValue(t, sessions[write.Key[:len("orgN")]], write.Key, write.Value)
	}
}
