package report

import (
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/testing/harness/monitor"
)

// Cost divides the usage during an interval by the number of answered requests.
type Cost struct {
	// ReplicaCPUMicroseconds is the mean of all replicas, and ReplicaCPUMicrosecondsMax that of the busiest.
	ReplicaCPUMicroseconds    float64 `json:"replica_cpu_us"`
	ReplicaCPUMicrosecondsMax float64 `json:"replica_cpu_us_max"`
	// GeneratorCPUMicroseconds includes the clients, and excludes the spin of the pacing.
	GeneratorCPUMicroseconds float64 `json:"generator_cpu_us"`
	// The other figures are totals of the machine.
	DiskWriteBytes     float64 `json:"disk_write_bytes"`
	NetworkBytes       float64 `json:"network_bytes"`
	NetworkPacketCount float64 `json:"network_packet_count"`
	// StealCores is per second, not per request. It shows how far the other figures are distorted.
	StealCores float64 `json:"steal_cores"`
}

func computeCost(usage monitor.Interval, duration time.Duration, answeredCount int) Cost {
	count := float64(max(1, answeredCount))
	microsecondsPerCore := float64(duration.Microseconds()) / count
	cost := Cost{
		GeneratorCPUMicroseconds: max(0, usage.Generator.CPUCores-usage.GeneratorSpinCores) * microsecondsPerCore, StealCores: usage.StealCores,
		DiskWriteBytes: float64(usage.DiskWriteBytes) / count, NetworkBytes: float64(usage.NetworkBytes) / count, NetworkPacketCount: float64(usage.NetworkPacketCount) / count,
	}
	for _, replica := range usage.Replicas {
		cost.ReplicaCPUMicroseconds += replica.CPUCores * microsecondsPerCore / float64(len(usage.Replicas))
		cost.ReplicaCPUMicrosecondsMax = max(cost.ReplicaCPUMicrosecondsMax, replica.CPUCores*microsecondsPerCore)
	}
	return cost
}

func (c Cost) String() string {
	return fmt.Sprintf("per operation: replica %.1f µs CPU (max %.1f), generator %.1f µs, disk %.0f B, network %.0f B, %.2f packets; steal %.2f cores",
		c.ReplicaCPUMicroseconds, c.ReplicaCPUMicrosecondsMax, c.GeneratorCPUMicroseconds, c.DiskWriteBytes, c.NetworkBytes, c.NetworkPacketCount, c.StealCores)
}
