package heptadtarget

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/checker"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

func (s *system) buildClusterOptions(directory, binary string) devcluster.Options {
	return devcluster.Options{
		Directory: directory, Binary: binary, OnExit: s.recordExit, EditParameters: s.editParameters,
		ReplicaCount: s.Workload.ReplicaCount, IssuerCount: s.Workload.IssuerCount, RotationInterval: s.Workload.RotationInterval.Duration,
		GatewayCount: s.Workload.GatewayCount,
	}
}

// Provision creates the cluster of a run on separate machines; see devcluster.Provision.
func Provision(definition *workload.Workload, directory string, hosts []string, listenHost string, basePort int) error {
	return devcluster.Provision(BuildClusterOptions(definition, directory, basePort), hosts, listenHost)
}

// BuildClusterOptions returns the options with which to provision the cluster of a workload.
func BuildClusterOptions(definition *workload.Workload, directory string, basePort int) devcluster.Options {
	options := (&system{Environment: runner.Environment{Workload: definition}}).buildClusterOptions(directory, "")
	options.BasePort = basePort
	return options
}

// attachCluster connects a generator to replicas and issuers that other machines run.
func (l *Launcher) attachCluster(ctx context.Context, environment runner.Environment) (runner.System, error) {
	if l.ClusterDirectory == "" || !environment.Share.IsSet() {
		return nil, errors.New("--cluster and --machine-count require each other")
	}
	if environment.Workload.NewProcessPeriod > 0 {
		return nil, errors.New("new_process_period requires one machine")
	}
	attached := &system{Environment: environment, handshakeCounts: map[incarnation]uint64{}}
	var err error
	if attached.cluster, err = devcluster.Attach(attached.buildClusterOptions(l.ClusterDirectory, ""), 0); err != nil {
		return nil, err
	}
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err = attached.connectOperators(setupContext); err == nil {
		attached.stopStatusLog, err = attached.startStatusLog(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, errors.Join(attached.Close()...))
	}
	return attached, nil
}

// ServeOptions configures Serve.
type ServeOptions struct {
	Launcher
	// Environment.Directory receives the logs and process ID files.
	runner.Environment
	Replica int
}

// Serve runs one company's issuer and replica until ctx ends, and applies that replica's faults. It
// omits faults that were due before the call, so that it can be repeated after the machine restarts.
func Serve(ctx context.Context, options ServeOptions) (*report.Report, error) {
	if options.Workload.IsFleet() {
		return nil, errors.New("run a fleet with `heptad-harness fleet serve`")
	}
	start := runner.ConvertToMonotonic(options.Share.StartTime)
	local := &system{Environment: options.Environment, handshakeCounts: map[incarnation]uint64{}}
	var err error
	if local.cluster, err = devcluster.Attach(local.buildClusterOptions(options.ClusterDirectory, options.Binary), options.Replica); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(options.Directory, 0o700), local.configureReplica(options.Replica)); err != nil {
		return nil, err
	}
	defer local.cluster.Stop()
	company := local.cluster.Companies[options.Replica]
	operator, err := client.Open(company.ClientConfigPath) // Faults ask it for the cluster's status.
	if err != nil {
		return nil, err
	}
	local.operators = append(local.operators, operator)
	for _, process := range company.GetProcesses() {
		// A fault of the data disk must not affect the record of that fault.
		process.LogPath = filepath.Join(options.Directory, company.Name+"-"+filepath.Base(process.LogPath))
		process.PIDPath = filepath.Join(options.Directory, company.Name+"-"+filepath.Base(process.PIDPath))
		if err := process.Start(); err != nil {
			return nil, err
		}
		options.Log.Printf("started %s; its log is %s", process.Name, process.LogPath)
	}

	share := options.Workload.BuildReplicaShare(options.Replica)
	share.Faults = slices.DeleteFunc(share.Faults, func(next workload.Fault) bool { return time.Since(start) > next.At.Duration })
	result := report.New(share)
	result.AddFaults(fault.NewInjector(share, local, options.Log).RunOnReplica(ctx, start, options.Replica))
	<-ctx.Done()
	for _, exit := range local.Close() {
		result.Violations.Add(checker.ProcessExit, "%v", exit)
	}
	return result, nil
}
