// Package heptadtarget is Heptad as a system under test: real processes, and the public client.
package heptadtarget

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/connpool"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/byzantine"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
)

const (
	productPackage = "github.com/rivenmoor/heptad/cmd/heptad"
	// setupTimeout bounds each step of the set-up and of the audit.
	setupTimeout = 90 * time.Second
)

// Launcher starts clusters.
type Launcher struct {
	// Binary is the heptad executable. If it is empty, Start builds one.
	Binary string
	// ClusterDirectory, if not empty, is a copy of the directory that Provision created.
	ClusterDirectory string
}

// DialFromReplica opens a TCP connection in the network namespace of a replica.
type DialFromReplica func(ctx context.Context, replica int, address string) (net.Conn, error)

type system struct {
	runner.Environment
	cluster            *devcluster.Cluster
	proxy              *proxy.Process // Nil unless a fault needs it.
	operators          []*client.Session
	namespaces         []string
	hosts              []*client.Client
	sessions           []*client.Session
	companyErrorCounts []atomic.Uint64
	newProcesses       newProcesses
	// auditor reads epoch records, which the public client does not expose.
	auditPool     *connpool.Pool
	auditor       *connpool.Session
	auditedEpochs []*membership.Epoch
	// stopStatusLog is set only on separate machines.
	stopStatusLog func()
	// dialFromReplica is set if the replicas have network namespaces of their own.
	dialFromReplica DialFromReplica
	// byzantineClients is indexed by company.
	byzantineClients map[int]*byzantine.Client

	mutex           sync.Mutex
	savedWrites     [][]checker.SavedWrite // In chunks, since copying one slice would stall every write.
	revocations     []checker.Revocation
	exits           []error
	handshakeCounts map[incarnation]uint64
	replicaCounters map[incarnation]map[string]uint64
}

// Start implements runner.StartSystem.
func (l *Launcher) Start(ctx context.Context, environment runner.Environment) (runner.System, error) {
	if l.ClusterDirectory != "" || environment.Share.IsSet() {
		return l.attachCluster(ctx, environment)
	}
	binary, err := l.FindBinary(ctx, environment)
	if err != nil {
		return nil, err
	}
	started := &system{Environment: environment, handshakeCounts: map[incarnation]uint64{}}
	started.cluster, err = devcluster.Open(started.buildClusterOptions(filepath.Join(environment.Directory, "cluster"), binary))
	if err != nil {
		return nil, err
	}
	if err := started.startCluster(ctx); err != nil {
		return nil, errors.Join(err, errors.Join(started.Close()...))
	}
	return started, nil
}

// FindBinary returns Binary, or else builds the product in the directory of environment.
func (l *Launcher) FindBinary(ctx context.Context, environment runner.Environment) (string, error) {
	binary := l.Binary
	if binary == "" {
		binary = filepath.Join(environment.Directory, "heptad")
		environment.Log.Printf("build %s", productPackage)
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, productPackage).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build heptad (run inside the repository, or pass --heptad-binary): %w: %s", err, output)
		}
	} else if _, err := exec.LookPath(binary); err != nil {
		return "", fmt.Errorf("--heptad-binary: %w", err)
	}
	return binary, nil
}

func (s *system) startCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for replica, cores := range s.ReplicaCores {
		s.cluster.Companies[replica].Replica.CPUs = cores
	}
	for replica := range s.cluster.Companies {
		if err := s.configureReplica(replica); err != nil {
			return err
		}
	}
	if err := s.configureLogins(); err != nil {
		return err
	}
	if err := s.attachProxy(); err != nil {
		return err
	}
	s.Log.Printf("start %d replicas and issuers in %s", len(s.cluster.Companies), s.cluster.Directory)
	if err := s.cluster.Start(ctx); err != nil {
		return err
	}
	return s.connectOperators(ctx)
}

func (s *system) connectOperators(ctx context.Context) error {
	if err := s.openOperators(); err != nil {
		return err
	}
	return s.WaitUntilReady(ctx)
}

func (s *system) openOperators() error {
	for _, company := range s.cluster.Companies {
		operator, err := client.Open(company.ClientConfigPath)
		if err != nil {
			return err
		}
		s.operators = append(s.operators, operator)
	}
	credential, err := config.LoadCredential(s.cluster.Companies[0].OperatorPath)
	if err != nil {
		return err
	}
	s.auditPool = connpool.NewPool(connpool.Config{ClusterID: s.cluster.Genesis.ClusterID, Members: s.cluster.Genesis.Epoch.MemberList})
	s.auditor = s.auditPool.NewSession(credential)
	return nil
}

func (s *system) recordExit(_ *devcluster.Process, err error) {
	s.Log.Printf("unexpected exit: %v", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exits = append(s.exits, err)
}

func (s *system) WaitUntilReady(ctx context.Context) error { return s.cluster.WaitUntilReady(ctx) }

func (s *system) GetCompanies() []string { return s.operators[0].GetClient().GetTrust().GetCompanies() }

func (s *system) GetReplicaPIDs() []int {
	var pids []int
	for _, company := range s.cluster.Companies {
		pids = append(pids, company.Replica.GetPID())
	}
	return pids
}

func (s *system) GetDataDirectory(replica int) string { return s.getReplica(replica).DataDirectory }

func (s *system) Close() []error {
	if s.stopStatusLog != nil {
		s.stopStatusLog()
	}
	if count := s.newProcesses.startedCount.Load(); count > 0 {
		s.Log.Printf("%d gets came from new processes", count)
	}
	var errs []error
	for _, host := range s.hosts {
		errs = append(errs, host.Close())
	}
	for _, operator := range s.operators {
		errs = append(errs, operator.Close())
	}
	if s.auditPool != nil {
		s.auditPool.Close()
	}
	if err := errors.Join(errors.Join(errs...), s.cluster.Close()); err != nil {
		s.Log.Printf("stop the cluster: %v", err)
	}
	s.closeProxy()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exits
}
