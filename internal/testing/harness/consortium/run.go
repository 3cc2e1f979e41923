package consortium

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/heptadtarget"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// MachineSubcommand is the name under which the harness's executable passes its standard input to RunMachine.
	MachineSubcommand = "machine"
	// LocalClockError bounds the difference between the recorded times of two processes on one machine.
	LocalClockError = time.Millisecond
	// emulatedBasePort is free in every new network namespace.
	emulatedBasePort = 7100
)

// Provision creates the cluster of a fleet. hosts holds the host of each replica, and optionally then that of each
// company's second site, which is by default the host of a replica in that site. Further entries NAME=HOST
// give single gateways and issuers other hosts.
func Provision(definition *workload.Workload, directory string, hosts []string, listenHost string, basePort int) error {
	companyCount := definition.ReplicaCount
	hosts, processHosts, err := cutProcessHosts(definition, hosts)
	if err != nil {
		return err
	}
	if len(hosts) != companyCount && len(hosts) != 2*companyCount {
		return fmt.Errorf("--hosts has %d entries, expected %d or %d", len(hosts), companyCount, 2*companyCount)
	}
	options := heptadtarget.BuildClusterOptions(definition, directory, basePort)
	options.SecondHosts, options.ProcessHosts = slices.Clone(hosts[companyCount:]), processHosts
	for company := len(options.SecondHosts); company < companyCount; company++ {
		replica := company
		if site := definition.FindSecondSite(company); site != definition.FindHomeSite(company) {
			replica = definition.Sites[site].Replicas[company%len(definition.Sites[site].Replicas)]
		}
		options.SecondHosts = append(options.SecondHosts, hosts[replica])
	}
	if err := devcluster.Provision(options, hosts[:companyCount], listenHost); err != nil {
		return err
	}
	cluster, err := devcluster.Attach(options, 0)
	if err != nil {
		return err
	}
	return fleet.ConfigureLogins(cluster)
}

// Run performs a whole run on this machine. It has the contract of runner.Run. errorOutput receives the progress.
func Run(ctx context.Context, options runner.Options, launcher heptadtarget.Launcher, errorOutput io.Writer) (*report.Report, error) {
	hasOtherMethod := options.ClosedLoopWorkerCount > 0 || options.IsCapacitySearch
	hasOtherOutput := options.HistoryPath != "" || options.ProfilePath != ""
	if hasOtherMethod || hasOtherOutput {
		return nil, errors.New("a fleet excludes --closed-loop, --search-capacity, --history and --cpu-profile")
	}
	if options.Share.IsSet() || launcher.ClusterDirectory != "" {
		return nil, errors.New("on separate machines, run a fleet with `heptad-harness fleet serve`")
	}
	definition := options.Workload
	config := MachineConfig{
		Source: options.Source, Directory: options.Directory, EmulatesNetwork: definition.Network != nil,
		ReplicaCores: options.ReplicaCores, ReadBackSampleSize: options.ReadBackSampleSize,
	}
	hosts, basePort, releasePorts, err := selectLocalAddresses(definition)
	if err != nil {
		return nil, err
	}
	defer releasePorts()
	config.Launcher.ClusterDirectory = filepath.Join(options.Directory, "cluster")
	config.Launcher.Binary, err = launcher.FindBinary(ctx, runner.Environment{Directory: options.Directory, Log: options.Log})
	if err != nil {
		return nil, err
	}
	if err := Provision(definition, config.Launcher.ClusterDirectory, hosts, "", basePort); err != nil {
		return nil, err
	}
	if config.EmulatesNetwork {
		err = runMachineInNamespace(ctx, config, errorOutput)
	} else {
		err = RunMachine(ctx, config, options.Log)
	}
	if err != nil {
		return nil, err
	}
	return Merge(ctx, []string{options.Directory}, LocalClockError, options.Log)
}

// selectLocalAddresses returns the emulator's addresses, or free loopback ports if the workload has no network.
func selectLocalAddresses(definition *workload.Workload) (hosts []string, basePort int, release func(), err error) {
	if definition.Network == nil {
		basePort, release, err = devcluster.ReserveFreePorts(definition.ReplicaCount)
		return slices.Repeat([]string{"127.0.0.1"}, definition.ReplicaCount), basePort, release, err
	}
	for _, zone := range []fleet.Zone{fleet.ReplicaZone, fleet.SecondZone} {
		for company := range definition.ReplicaCount {
			hosts = append(hosts, wan.GetAddress(getNode(fleet.Location{Company: company, Zone: zone})).String())
		}
	}
	return hosts, emulatedBasePort, func() {}, wan.CheckAvailable()
}

// runMachineInNamespace starts a process, because all threads of the machine must be in the new network namespace.
func runMachineInNamespace(ctx context.Context, config MachineConfig, errorOutput io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(config)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, MachineSubcommand)
	command.Stdin, command.Stderr = bytes.NewReader(encoded), errorOutput
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	exited, err := devcluster.StartChild(command, nil, wan.EnterNewNamespace)
	if err == nil {
		err = <-exited
	}
	if err != nil {
		return fmt.Errorf("run the sites: %w", err)
	}
	return nil
}
