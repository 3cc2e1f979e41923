// Package consortium runs a workload with a fleet. Each machine runs some of the processes, applies their faults and
// leaves its measurements in a directory. Merge checks those and builds the report. A machine that runs all processes
// also emulates the network between the sites.
package consortium

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/progress"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// readyTimeout bounds the start of the cluster, and its recovery after the last phase.
const readyTimeout = 3 * time.Minute

// MachineConfig configures RunMachine.
type MachineConfig struct {
	Source   workload.Source
	Launcher heptadtarget.Launcher
	// Directory receives the logs and the measurements.
	Directory string
	// ProcessPattern is a regular expression that matches the names of this machine's processes.
	ProcessPattern string
	// StartTime is when the first phase starts. If it is zero, selectStartTime decides after the set-up.
	StartTime time.Time
	// EmulatesNetwork requires that the process is alone in a new network namespace.
	EmulatesNetwork bool
	// WaitsForSignal keeps the servers running for other machines, until the context ends.
	WaitsForSignal                   bool
	ReplicaCores, ReadBackSampleSize int
}

// server is a process of the product.
type server struct {
	fleet.Placement
	process *devcluster.Process
}

type machine struct {
	*heptadtarget.Control
	config     MachineConfig
	network    *siteNetwork // Nil unless it is emulated.
	servers    []server
	generators []*generatorProcess
	// partitions holds what ends each partition, by the injector's ID.
	partitions map[int]func() packetCounts
	primary    atomic.Int64
	result     machineResult
}

// RunMachine runs this machine's processes from the set-up to the read-back.
func RunMachine(ctx context.Context, config MachineConfig, log *progress.Log) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	definition, err := config.Source.BuildWorkload()
	if err != nil {
		return err
	}
	local := &machine{config: config, partitions: map[int]func() packetCounts{}}
	local.result = machineResult{Source: config.Source, ReplicaCores: config.ReplicaCores, ErrorCounts: map[string]int{}}
	var companyCores [][]int
	if config.ReplicaCores > 0 {
		if companyCores, err = monitor.ReserveCores(definition.ReplicaCount, config.ReplicaCores); err != nil {
			return err
		}
	}
	var dial heptadtarget.DialFromReplica
	if config.EmulatesNetwork {
		if local.network, err = startSiteNetwork(definition); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, local.network.Close()) }()
		dial = local.network.dialFromReplica
	}
	environment := runner.Environment{Workload: definition, Directory: config.Directory, Log: log}
	if local.Control, err = config.Launcher.AttachControl(environment, dial); err != nil {
		return err
	}
	err = local.runWorkload(ctx, companyCores)
	err = cmp.Or(ctx.Err(), err)
	local.killGenerators()
	if err == nil && config.WaitsForSignal {
		err = local.waitForSignal(ctx)
	}
	for _, exit := range local.Close() {
		local.result.Violations.Add(checker.ProcessExit, "%v", exit)
	}
	if err != nil {
		return err
	}
	return local.saveResult()
}

func (m *machine) saveResult() error {
	content, err := json.Marshal(m.result)
	return errors.Join(err, os.WriteFile(filepath.Join(m.Directory, resultFile), content, 0o644))
}

// waitForSignal first saves the result, whose file tells the operator that this machine needs no other any more.
func (m *machine) waitForSignal(ctx context.Context) error {
	if err := m.saveResult(); err != nil {
		return err
	}
	m.Log.Printf("finished; send SIGINT or SIGTERM once every machine has written %s", resultFile)
	<-ctx.Done()
	return nil
}

func (m *machine) runWorkload(ctx context.Context, companyCores [][]int) error {
	setupStart := time.Now()
	if err := m.startProcesses(ctx, companyCores); err != nil {
		return err
	}
	if err := m.waitUntilServing(ctx); err != nil {
		return err
	}
	m.Log.Printf("load %d keys and start %d hosts; the logs of %d generators are in %s",
		m.Workload.KeyCount, *m.Workload.HostCount, len(m.generators), m.Directory)
	if _, err := m.exchangeMessages(func(placement fleet.Placement) any {
		return fleet.Config{
			Source: m.config.Source, ClusterDirectory: m.Cluster.Directory, SegmentPath: formatSegmentPath(m.Directory, placement),
			ShareIndex: placement.Index, IsStandby: placement.Zone == fleet.SecondZone,
		}
	}); err != nil {
		return err
	}
	m.result.SetupSeconds = time.Since(setupStart).Seconds()
	if err := m.measurePhases(ctx); err != nil {
		return err
	}
	return m.inspectCluster(ctx)
}

// buildNodeEntry returns what moves a thread into the placement's network namespace, or nil if it has none.
func (m *machine) buildNodeEntry(placement fleet.Placement) func() error {
	if m.network == nil {
		return nil
	}
	return func() error { return m.network.EnterNode(getNode(placement.Location)) }
}

func (m *machine) startProcesses(ctx context.Context, companyCores [][]int) error {
	pattern, err := regexp.Compile(m.config.ProcessPattern)
	if err != nil {
		return fmt.Errorf("--processes: %w", err)
	}
	for _, placement := range fleet.ListPlacements(m.Workload) {
		if !pattern.MatchString(placement.Name) {
			continue
		}
		switch company := m.Cluster.Companies[placement.Company]; placement.Role {
		case fleet.GeneratorRole:
			err = m.startGenerator(ctx, placement)
		case fleet.IssuerRole:
			err = m.startServer(server{placement, company.Issuers[placement.Index]}, companyCores)
		case fleet.GatewayRole:
			if err = m.ConfigureGateway(placement.Company, placement.Index); err == nil {
				err = m.startServer(server{placement, company.Gateways[placement.Index]}, companyCores)
			}
		case fleet.ReplicaRole:
			if err = m.ConfigureReplica(placement.Company); err == nil {
				err = m.startServer(server{placement, company.Replica}, companyCores)
			}
		}
		if err != nil {
			return fmt.Errorf("start %s: %w", placement.Name, err)
		}
		m.result.Placements = append(m.result.Placements, placement)
	}
	if len(m.result.Placements) == 0 {
		return fmt.Errorf("--processes %q matches none of the names that `fleet list` prints", pattern)
	}
	return nil
}

func (m *machine) startServer(started server, companyCores [][]int) error {
	basePath := formatBasePath(m.Directory, started.Placement)
	started.process.LogPath, started.process.PIDPath = basePath+".log", basePath+".pid"
	started.process.PrepareThread = m.buildNodeEntry(started.Placement)
	if companyCores != nil {
		started.process.CPUs = companyCores[started.Company]
	}
	m.servers = append(m.servers, started)
	return started.process.Start()
}

func (m *machine) waitUntilServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return m.WaitUntilReady(ctx)
}

// inspectCluster does the checks that need a running cluster.
func (m *machine) inspectCluster(ctx context.Context) error {
	result := &m.result
	m.Log.Printf("wait until every replica serves, read back the keys and drain the watchers")
	if err := m.waitUntilServing(ctx); err != nil {
		result.Violations.Add(checker.NoRecovery, "%v", err)
	}
	replies, err := m.sendCommand(fleet.Command{Kind: fleet.Finish, ReadBackSampleSize: m.config.ReadBackSampleSize})
	if err != nil {
		return err
	}
	for _, reply := range replies {
		for message, count := range reply.ErrorCounts {
			result.ErrorCounts[message] += count
		}
		result.Coverage.ReadBackWrittenKeyCount += reply.WrittenKeyCount
		result.Coverage.ReadBackSampledKeyCount += reply.SampledKeyCount
		result.Coverage.UnstartedWatcherCount += reply.UnstartedWatcherCount
		result.Violations.Merge(reply.Violations)
		m.AddReceipts(reply.Receipts)
	}
	receiptCount, violations, err := m.AuditReceipts(ctx)
	if err != nil {
		violations.Add(checker.IncompleteCheck, "audit the receipts: %v", err)
	}
	result.Coverage.ReceiptCount = receiptCount
	result.Violations.Merge(violations)
	return nil
}
