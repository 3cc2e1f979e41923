package gateways

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/jwtlogin/jwtlogintest"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

const (
	fleetKey = "org1/default/fleet"
	// hostsPerProcess keeps a process within a limit of 20,000 open files.
	hostsPerProcess = 1250
	// pacedConcurrency is per process.
	pacedConcurrency = 16
)

var (
	fleetHostCount   = flag.Int("hosts", 10_000, "number of hosts in the benchmarks of a fleet")
	hostCPUs         = flag.String("host-cpus", "", "`list` of CPUs, as for taskset, on which those hosts run")
	profileDirectory = flag.String("profiles", "", "`directory` for the servers' heap profiles and the hosts' CPU profiles")
)

// fleet is a cluster, and the processes with the hosts of its first company.
type fleet struct {
	*endtoend.Cluster
	b         *testing.B
	processes []*fleetProcess
}

type fleetProcess struct {
	pid     int
	tokens  []string
	steps   *json.Encoder
	results *json.Decoder
}

func startFleet(b *testing.B) *fleet {
	provider := jwtlogintest.NewProvider(b)
	options := endtoend.Options{GatewayCount: 2, JWTLogins: []config.JWTLogin{provider.BuildRule("{sub}")}}
	f := &fleet{Cluster: endtoend.StartCluster(b, options), b: b}
	f.RequireCommand(0, "namespace", "grant", "org1/default", "org1")
	f.RequireCommand(0, "kv", "put", fleetKey, fleetKey)
	processCount := (*fleetHostCount + hostsPerProcess - 1) / hostsPerProcess
	var signers sync.WaitGroup
	defer signers.Wait()
	for index := range processCount {
		process := startFleetProcess(b)
		f.processes = append(f.processes, process)
		signers.Go(func() {
			for host := index; host < *fleetHostCount; host += processCount {
				process.tokens = append(process.tokens, provider.SignToken(map[string]any{"sub": fmt.Sprint("job", host)}))
			}
		})
	}
	return f
}

func startFleetProcess(b *testing.B) *fleetProcess {
	executable, err := os.Executable()
	require.NoError(b, err)
	process := exec.Command(executable, fleetCommand)
	if *hostCPUs != "" {
		process = exec.Command("taskset", "-c", *hostCPUs, executable, fleetCommand)
	}
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, process.Start()))
	b.Cleanup(func() { require.NoError(b, errors.Join(input.Close(), process.Wait())) })
	return &fleetProcess{pid: process.Process.Pid, steps: json.NewEncoder(input), results: json.NewDecoder(output)}
}

func (f *fleet) startStep(step fleetStep) {
	if *profileDirectory != "" {
		step.ProfilePath = filepath.Join(*profileDirectory, fmt.Sprintf("hosts-action%d.cpu", step.Action))
	}
	for _, process := range f.processes {
		step.ClientConfigPath, step.HostCount = f.Companies[0].ClientConfigPath, len(process.tokens)
		if step.Action == actionLogIn {
			step.Tokens = process.tokens
		}
		require.NoError(f.b, process.steps.Encode(step))
		step.ProfilePath = ""
	}
}

// waitForStep logs the failures, and returns the sorted end times of the other hosts.
func (f *fleet) waitForStep() (endTimes []time.Time) {
	for _, process := range f.processes {
		var result fleetResult
		require.NoError(f.b, process.results.Decode(&result))
		endTimes = append(endTimes, result.EndTimes...)
		for message, count := range result.ErrorCounts {
			f.b.Logf("%d times: %s", count, message)
		}
	}
	slices.SortFunc(endTimes, time.Time.Compare)
	return endTimes
}

// prepareHosts runs a paced step that must not fail.
func (f *fleet) prepareHosts(action fleetAction, watchCount int) {
	f.startStep(fleetStep{Action: action, Concurrency: pacedConcurrency, Key: fleetKey, ExpectedValue: fleetKey, WatchCount: watchCount})
	require.Equal(f.b, *fleetHostCount, len(f.waitForStep()))
}

// sampleCPUSeconds returns the CPU time of the hosts, of their gateways and issuer, and of another company's replica.
func (f *fleet) sampleCPUSeconds() map[string]float64 {
	seconds := map[string]float64{}
	addProcess := func(role string, pid int) {
		process, err := procfs.NewProc(pid)
		require.NoError(f.b, err)
		stat, err := process.Stat()
		require.NoError(f.b, err)
		seconds[role] += stat.CPUTime()
	}
	for _, process := range f.processes {
		addProcess("host", process.pid)
	}
	company := f.Companies[0]
	for role, servers := range map[string][]*devcluster.Process{
		"gateway": company.Gateways, "issuer": company.Issuers, "replica": {f.getObservedCompany().Replica},
	} {
		for _, server := range servers {
			addProcess(role, server.GetPID())
		}
	}
	return seconds
}

func (f *fleet) getObservedCompany() *devcluster.Company { return f.Companies[3] }

// reportCPUTime reports the CPU time since the sample initial, in seconds times scale.
func (f *fleet) reportCPUTime(initial map[string]float64, scale float64, unit string) {
	for role, seconds := range f.sampleCPUSeconds() {
		f.b.ReportMetric((seconds-initial[role])*scale, role+"-"+unit)
	}
}

// readLiveHeapBytes collects the garbage of the server at pprofAddress, and saves its profile under name.
func readLiveHeapBytes(b *testing.B, name, pprofAddress string) float64 {
	fetchProfile := func(query string) []byte {
		response, err := http.Get("http://" + pprofAddress + "/debug/pprof/heap?" + query)
		require.NoError(b, err)
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		return profile
	}
	if profile := fetchProfile("gc=1"); *profileDirectory != "" {
		require.NoError(b, os.WriteFile(filepath.Join(*profileDirectory, name+".heap"), profile, config.PublicFileMode))
	}
	match := regexp.MustCompile(`# HeapAlloc = (\d+)`).FindSubmatch(fetchProfile("gc=1&debug=1"))
	require.NotNil(b, match)
	byteCount, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return byteCount
}
