package floor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/comparisons/localcluster"
	"github.com/rivenmoor/heptad/internal/base/runtimeconfig"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/testing/harness/generator"
	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
	"github.com/rivenmoor/heptad/internal/testing/harness/runner"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	dialWorkerCount  = 32
	replyTimeout     = 10 * time.Second
	heapReserveBytes = 256 << 20
)

// Run sends every request of the workload as a quorum read of the mean value size. It applies no fault.
// clusterDirectory is empty unless other machines run the servers. A positive serverCount replaces the quorum size.
func Run(ctx context.Context, options runner.Options, clusterDirectory string, serverCount int) (result *report.Report, err error) {
	if options.ClosedLoopWorkerCount > 0 {
		return nil, errors.New("--target floor does not support --closed-loop")
	}
	if serverCount < 0 || serverCount > options.Workload.ReplicaCount {
		return nil, fmt.Errorf("--floor-servers is %d, expected 0 to %d", serverCount, options.Workload.ReplicaCount)
	}
	serverCount = cmp.Or(serverCount, membership.ComputeQuorumSize(options.Workload.ReplicaCount))
	if options.Share.IsSet() {
		options.Workload = options.Workload.BuildGeneratorShare(options.Share.Machine, options.Share.MachineCount)
	}
	environment := runner.Environment{Workload: options.Workload, Directory: options.Directory, Share: options.Share}
	if options.ReplicaCores != 0 {
		if environment.ReplicaCores, err = monitor.ReserveCores(options.Workload.ReplicaCount, options.ReplicaCores); err != nil {
			return nil, err
		}
	}
	cluster, err := localcluster.Open(environment, clusterDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, errors.Join(cluster.Close()...)) }()
	if err := cluster.StartServers(BuildServerCommand); err != nil {
		return nil, err
	}
	measureStep := func() (_ *report.Report, err error) {
		result, err = measurePhases(ctx, options, cluster, serverCount)
		return result, err
	}
	if !options.IsCapacitySearch {
		return measureStep()
	}
	capacity, err := runner.SearchCapacity(options.Workload, measureStep)
	if err != nil {
		return nil, err
	}
	result.Capacity = capacity
	return result, nil
}

// BuildServerCommand implements localcluster.BuildCommand.
func BuildServerCommand(cluster *localcluster.Cluster, node *localcluster.Node) []string {
	return []string{ServerSubcommand, cluster.GetListenAddress(node.ClientAddress), cluster.Credentials.CertificatePath, cluster.Credentials.KeyPath}
}

func computeMeanValueSize(definition *workload.Workload) uint16 {
	var weightedBytes, totalWeight float64
	for _, size := range definition.ValueSizes {
		weightedBytes, totalWeight = weightedBytes+float64(size.Bytes)*size.Weight, totalWeight+size.Weight
	}
	return uint16(min(weightedBytes/totalWeight, maxValueBytes))
}

func measurePhases(ctx context.Context, options runner.Options, cluster *localcluster.Cluster, quorumSize int) (*report.Report, error) {
	definition := options.Workload
	dataset, err := generator.NewDataset(definition, []string{"org1"})
	if err != nil {
		return nil, err
	}
	requests := generator.New(definition, dataset, nil, uint16(options.Share.Machine)).BuildSchedule()
	valueSize := computeMeanValueSize(definition)
	replyCounts, endTimes, origin := make([]atomic.Int32, len(requests)), make([]atomic.Int64, len(requests)), time.Now()
	handleReply := func(index uint64) {
		if int(replyCounts[index].Add(1)) == quorumSize {
			endTimes[index].Store(int64(time.Since(origin)))
		}
	}

	// The connections must outlast the last sendRequest, even if ctx is canceled.
	connectionContext, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	defer group.Wait()
	defer closeConnections()
	nodeCount := len(cluster.Nodes)
	connections, dialer := make([]*connection, *definition.HostCount*nodeCount), &tls.Dialer{Config: cluster.Credentials.ClientConfig}
	if err := options.Log.RunTasks(ctx, "connect to echo servers", len(connections), dialWorkerCount, func(ctx context.Context, _, index int) error {
		node := cluster.Nodes[index%nodeCount]
		return localcluster.WaitForSuccess(ctx, node.Process, func(ctx context.Context) error {
			socket, err := dialer.DialContext(ctx, "tcp", node.ClientAddress)
			if err == nil {
				connections[index] = &connection{socket: socket, hasOutput: make(chan struct{}, 1)}
				group.Go(func() { connections[index].writeFrames(connectionContext) })
				group.Go(func() { connections[index].readReplies(handleReply) })
			}
			return err
		})
	}); err != nil {
		return nil, err
	}

	runtimeconfig.Reserve(heapReserveBytes)
	start, err := options.Share.GetStartTime()
	if err != nil {
		return nil, err
	}
	usage := make(chan monitor.Measurement, 1)
	go func() { usage <- monitor.MeasureUsage(ctx, start, definition.GetDuration(), cluster.GetReplicaPIDs) }()
	for index := range requests {
		request := &requests[index]
		// This spins, because time.Sleep can overshoot by a millisecond. It never yields, since it
		// would wait behind the writers that it has just woken.
		for request.SendTime = time.Since(start); request.SendTime < request.IntendedTime; request.SendTime = time.Since(start) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		host := rand.IntN(*definition.HostCount)
		connections[host*nodeCount+host%nodeCount].sendRequest(index, valueSize)
		for offset := 1; offset < quorumSize; offset++ {
			connections[host*nodeCount+(host+offset)%nodeCount].sendRequest(index, 0)
		}
	}
	result, deadline := report.New(definition), time.Now().Add(replyTimeout)
	for index := range requests {
		for endTimes[index].Load() == 0 && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
		request, endTime := &requests[index], time.Duration(endTimes[index].Load())
		request.IsWrite, request.IsAnswered, request.EndTime = false, endTime != 0, deadline.Sub(start)
		if request.IsAnswered {
			request.EndTime = endTime - start.Sub(origin)
		}
	}
	result.AddMeasurements(definition.Phases, requests, <-usage)
	result.ReplicaCores = options.ReplicaCores
	return result, ctx.Err()
}
