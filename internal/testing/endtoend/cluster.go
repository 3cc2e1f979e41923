// Package endtoend tests Heptad as its users run it: separate processes, real sockets and disks, the
// public client and the command line. Its exported helpers serve any test that needs such a cluster.
package endtoend

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/wire"
)

// ReplicaCount is the size of a test cluster, which has f = 2 and q = 5.
const ReplicaCount = 7

// AllMembers lists every member index. Member 0 is company org1.
var AllMembers = []int{0, 1, 2, 3, 4, 5, 6}

// Options configures StartCluster.
type Options struct {
	// Directory may hold a stopped cluster. By default it is a new one.
	Directory string
	// Binary runs the servers. By default it is the test's own build. StartCluster does not wait until the replicas of
	// another one serve, because it may have another client protocol.
	Binary string
	// RotationInterval is by default so long that no key rotates during a test.
	RotationInterval time.Duration
	// HasBaseRules starts a new cluster under protocol version 1.
	HasBaseRules bool
	// HasShortLog makes replicas take a checkpoint every few blocks and delete the log behind it.
	HasShortLog bool
	// AuditLogBytes is the disk budget of each audit log; 0 selects the default.
	AuditLogBytes int64
	// WorkloadCertificateLifetime is by default the issuer's default.
	WorkloadCertificateLifetime time.Duration
	// IssuerCount is per company, by default 1. KillIssuers and StartIssuers apply to the first.
	IssuerCount int
	// GatewayCount is per company.
	GatewayCount int
	// HasOneGatewayPerHost lets issuers and operators reach only the embedded gateway of their own company.
	HasOneGatewayPerHost bool
	// JWTLogins are the login rules of every issuer.
	JWTLogins []config.JWTLogin
}

// Cluster is a running cluster whose methods fail the test on any error.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
	// observer reads statuses, so that polling does not affect the connections of the sessions under test.
	observer *client.Session
}

// StartCluster starts a cluster and waits until every replica serves. The test fails if a process exits
// by itself or logs a data race. The package's TestMain must call RunTests.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	binary, err := exec.LookPath(cmp.Or(options.Binary, commandName))
	require.NoError(t, err)
	exitErrors := make(chan error, 1)
	processes, err := devcluster.Open(devcluster.Options{
		Directory:        cmp.Or(options.Directory, t.TempDir()),
		Binary:           binary,
		ReplicaCount:     ReplicaCount,
		IssuerCount:      options.IssuerCount,
		GatewayCount:     options.GatewayCount,
		RotationInterval: options.RotationInterval,
		HasBaseRules:     options.HasBaseRules,
		EditParameters: func(parameters *wire.Parameters) {
			if options.HasShortLog {
				parameters.CheckpointIntervalBlocks = 16
			}
		},
		OnExit: func(_ *devcluster.Process, err error) {
			select {
			case exitErrors <- err:
			default: // The first exit is enough to fail the test.
			}
		},
	})
	require.NoError(t, err)
	cluster := &Cluster{Cluster: processes, t: t}
	t.Cleanup(func() {
		if t.Failed() && cluster.observer != nil {
			t.Log(cluster.RunCommand(0, "status").Stdout)
		}
		if err := processes.Close(); err != nil {
			t.Error(err)
		}
		if len(exitErrors) > 0 {
			t.Error(<-exitErrors)
		}
		cluster.inspectLogs()
	})
	for _, company := range processes.Companies {
		require.NoError(t, company.EditReplicaConfig(func(replica *config.Replica) {
			replica.AuditChangeLogBytes, replica.AuditReadLogBytes = options.AuditLogBytes, options.AuditLogBytes
			if options.HasShortLog {
				replica.RetainedLogBytes, replica.SegmentBytes = 1, 64<<10
			}
		}))
		require.NoError(t, company.EditIssuerConfig(func(issuer *config.Issuer) {
			issuer.WorkloadCertificateLifetime.Duration = cmp.Or(options.WorkloadCertificateLifetime, issuer.WorkloadCertificateLifetime.Duration)
			issuer.JWTLogins = options.JWTLogins
		}))
	}
	if options.HasOneGatewayPerHost {
		cluster.blockOtherCompaniesGateways()
	}
	require.NoError(t, processes.Start(NewContext(t)))
	cluster.observer = cluster.OpenSession(0)
	if options.Binary == "" {
		cluster.WaitUntilServing(AllMembers...)
	}
	return cluster
}

// inspectLogs looks for reports of the race detector, and keeps the logs of a failed test.
func (c *Cluster) inspectLogs() {
	logs := map[string][]byte{}
	for _, company := range c.Companies {
		for _, process := range company.GetProcesses() {
			content, _ := os.ReadFile(process.LogPath) // Absent if the process was never started.
			logs[strings.ReplaceAll(process.Name, "/", "-")+".log"] = content
			if _, report, hasRace := strings.Cut(string(content), "WARNING: DATA RACE"); hasRace {
				c.t.Errorf("data race in %s:%.4000s", process.Name, report)
			}
		}
	}
	if !c.t.Failed() {
		return
	}
	outputDirectory, err := os.MkdirTemp("", "heptad-failed-test-")
	require.NoError(c.t, err)
	for name, content := range logs {
		require.NoError(c.t, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
	}
	c.t.Logf("server logs are in %s", outputDirectory)
}

// OpenSession returns a session of a member's operator, with its own connections and caches.
func (c *Cluster) OpenSession(member int) *client.Session {
	c.t.Helper()
	session, err := client.Open(c.Companies[member].ClientConfigPath)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, session.Close()) })
	return session
}

// SelectFromPrimary returns the members at these offsets from the current primary.
func (c *Cluster) SelectFromPrimary(offsets ...int) (members []int) {
	c.t.Helper()
	view := c.GetStatus().View
	for _, offset := range offsets {
		members = append(members, c.Genesis.Epoch.GetPrimary(view+uint64(offset)))
	}
	return members
}

// KillReplicas kills replicas with SIGKILL, all at once.
func (c *Cluster) KillReplicas(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return company.Replica.Kill() })
}

// StartReplicas starts replicas and waits until they listen.
func (c *Cluster) StartReplicas(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return c.startProcess(company.Replica) })
}

// WipeReplicas kills replicas and deletes their data directories.
func (c *Cluster) WipeReplicas(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return company.Replica.Wipe() })
}

// PauseReplicas suspends replicas with SIGSTOP.
func (c *Cluster) PauseReplicas(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return company.Replica.Pause() })
}

// ResumeReplicas continues paused replicas.
func (c *Cluster) ResumeReplicas(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return company.Replica.Resume() })
}

// KillIssuers kills issuers with SIGKILL, all at once.
func (c *Cluster) KillIssuers(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return company.Issuer.Kill() })
}

// StartIssuers starts issuers and waits until they listen.
func (c *Cluster) StartIssuers(members ...int) {
	c.t.Helper()
	c.applyToMembers(members, func(company *devcluster.Company) error { return c.startProcess(company.Issuer) })
}

func (c *Cluster) startProcess(process *devcluster.Process) error {
	if err := process.Start(); err != nil {
		return err
	}
	return process.WaitUntilListening(NewContext(c.t))
}

func (c *Cluster) applyToMembers(members []int, apply func(*devcluster.Company) error) {
	c.t.Helper()
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error { return apply(c.Companies[member]) })
	}
	require.NoError(c.t, group.Wait())
}
