package report

import (
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/heptad/internal/harness/monitor"
)

// Cost divides the usage during the phases by the number of answered requests.
type Cost struct {
	// ReplicaCPUMicroseconds is the mean of all replicas.
	ReplicaCPUMicroseconds   float64 `json:"replica_cpu_us"`
	GeneratorCPUMicroseconds float64 `json:"generator_cpu_us"`
	// The other figures are totals of the machine.
	DiskWriteBytes     float64 `json:"disk_write_bytes"`
	NetworkBytes       float64 `json:"network_bytes"`
	NetworkPacketCount float64 `json:"network_packet_count"`
}

func computeCost(usage monitor.Interval, duration time.Duration, answeredCount int) Cost {
	count, microseconds := float64(max(1, answeredCount)), float64(duration.Microseconds())
	cost := Cost{
		GeneratorCPUMicroseconds: usage.Generator.CPUCores * microseconds / count,
		DiskWriteBytes:           float64(usage.DiskWriteBytes) / count, NetworkBytes: float64(usage.NetworkBytes) / count, NetworkPacketCount: float64(usage.NetworkPacketCount) / count,
	}
	count *= float64(len(usage.Replicas))
	for _, replica := range usage.Replicas {
		cost.ReplicaCPUMicroseconds += replica.CPUCores * microseconds / count
	}
	return cost
}

func (c Cost) writeSummary(output io.Writer) {
	fmt.Fprintf(output, "per operation: each replica %.1f µs CPU; generator %.1f µs CPU; machine: disk %.0f B, network %.0f B, %.2f packets\n",
		c.ReplicaCPUMicroseconds, c.GeneratorCPUMicroseconds, c.DiskWriteBytes, c.NetworkBytes, c.NetworkPacketCount)
}
