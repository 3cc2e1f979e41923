// Package monitor assigns CPU cores to processes and measures their CPU time and memory in /proc.
package monitor

import (
	"context"
	"os"
	"path/filepath"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// samplesPerSecond also bounds the CPU time that is lost when a process is killed.
const samplesPerSecond = 5

// Usage is what one process used in one interval.
type Usage struct {
	CPUCores float64 `json:"cpu_cores"`
	RSSBytes int     `json:"rss_bytes"` // The highest sample.
}

// Interval holds the usage of the replicas and of this process.
type Interval struct {
	Replicas  []Usage `json:"replicas"`
	Generator Usage   `json:"generator"`
	// GeneratorSpinCores is the part of the generator's CPU use in which it waited for the next request's time.
	GeneratorSpinCores float64 `json:"generator_spin_cores"`
	// NetworkBytes and NetworkPacketCount are what this machine's busiest network device sent, with headers.
	NetworkBytes       uint64 `json:"network_bytes"`
	NetworkPacketCount uint64 `json:"network_packet_count"`
	// DiskWriteBytes is what the disks of this machine wrote. The figure of a process would count whole cached pages.
	DiskWriteBytes uint64 `json:"disk_write_bytes"`
	// GeneratorCollectionCount counts the garbage collections of this process, each of which delays all hosts.
	GeneratorCollectionCount uint64 `json:"generator_collection_count"`
	// StealCores is the CPU time per second that the hypervisor withheld from this machine.
	StealCores float64      `json:"steal_cores"`
	Machine    MachineCores `json:"machine_cores"`
}

// Measurement holds the usage over a whole run and in each second of it.
type Measurement struct {
	Total   Interval
	Seconds []Interval
}

// sampler converts cumulative counters to increments.
type sampler struct {
	cpuSecondsByPID map[int]float64
	machineTotals   Interval
	devices         procfs.NetDev
}

// measureBusiestDevice returns what the device with the most packets has sent between two samples. A sum would count
// a packet again at each tunnel, bond or VLAN below that device.
func measureBusiestDevice(previous, current procfs.NetDev) (byteCount, packetCount uint64) {
	for name, device := range current {
		before := previous[name]
		if device.TxPackets > before.TxPackets+packetCount {
			byteCount, packetCount = device.TxBytes-before.TxBytes, device.TxPackets-before.TxPackets
		}
	}
	return byteCount, packetCount
}

// addSample adds a process's usage since its previous sample, or since its start, to usages.
// A process that does not exist adds nothing.
func (s *sampler) addSample(pid int, usages ...*Usage) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, err := process.Stat()
	if err != nil {
		return
	}
	for _, usage := range usages {
		usage.CPUCores += stat.CPUTime() - s.cpuSecondsByPID[pid]
		usage.RSSBytes = max(usage.RSSBytes, stat.ResidentMemory())
	}
	s.cpuSecondsByPID[pid] = stat.CPUTime()
}

// addMachineSample adds the traffic, the disk writes, the steal time and the collections since the previous sample to intervals.
func (s *sampler) addMachineSample(intervals ...*Interval) {
	previous, totals := s.machineTotals, &s.machineTotals
	if process, err := procfs.Self(); err == nil {
		if devices, err := process.NetDev(); err == nil {
			byteCount, packetCount := measureBusiestDevice(s.devices, devices)
			totals.NetworkBytes += byteCount
			totals.NetworkPacketCount += packetCount
			s.devices = devices
		}
	}
	totals.DiskWriteBytes = max(totals.DiskWriteBytes, readDiskWriteBytes())
	if files, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := files.Stat(); err == nil {
			totals.StealCores, totals.Machine = stat.CPUTotal.Steal, convertCPUStat(stat.CPUTotal)
		}
	}
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	totals.GeneratorCollectionCount = collections[0].Value.Uint64()
	for _, interval := range intervals {
		interval.DiskWriteBytes += totals.DiskWriteBytes - previous.DiskWriteBytes
		interval.StealCores += totals.StealCores - previous.StealCores
		interval.Machine.AddScaled(totals.Machine, 1)
		interval.Machine.AddScaled(previous.Machine, -1)
		interval.NetworkBytes += totals.NetworkBytes - previous.NetworkBytes
		interval.NetworkPacketCount += totals.NetworkPacketCount - previous.NetworkPacketCount
		interval.GeneratorCollectionCount += totals.GeneratorCollectionCount - previous.GeneratorCollectionCount
	}
}

// readDiskWriteBytes omits partitions and virtual devices, whose writes also count on their disks.
func readDiskWriteBytes() (byteCount uint64) {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := devices.ProcDiskstats()
	for _, device := range statistics {
		if _, err := os.Stat(filepath.Join("/sys/block", device.DeviceName, "device")); err == nil {
			byteCount += device.WriteSectors * diskBlockBytes
		}
	}
	return byteCount
}

// convertToCores divides the accumulated CPU seconds by duration.
func (i *Interval) convertToCores(duration time.Duration) {
	i.GeneratorSpinCores /= duration.Seconds()
	i.StealCores /= duration.Seconds()
	machineSeconds := i.Machine
	i.Machine = MachineCores{}
	i.Machine.AddScaled(machineSeconds, 1/duration.Seconds())
	i.Generator.CPUCores /= duration.Seconds()
	for index := range i.Replicas {
		i.Replicas[index].CPUCores /= duration.Seconds()
	}
}

// MeasureUsage samples from start for duration. getPIDs returns the current process ID of each
// replica, or 0 for one that is stopped.
func MeasureUsage(ctx context.Context, start time.Time, duration time.Duration, getPIDs func() []int) Measurement {
	processes := sampler{cpuSecondsByPID: map[int]float64{}}
	waitUntil := func(offset time.Duration) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(start.Add(offset))):
		}
	}
	waitUntil(0)
	initialPIDs := getPIDs()
	for _, pid := range initialPIDs {
		processes.addSample(pid)
	}
	processes.addSample(os.Getpid())
	processes.addMachineSample()

	measurement := Measurement{Total: Interval{Replicas: make([]Usage, len(initialPIDs))}}
	for offset := time.Duration(0); offset < duration && ctx.Err() == nil; {
		second, secondStart := Interval{Replicas: make([]Usage, len(initialPIDs))}, offset
		for range samplesPerSecond {
			offset = min(offset+time.Second/samplesPerSecond, duration)
			waitUntil(offset)
			for replica, pid := range getPIDs() {
				processes.addSample(pid, &second.Replicas[replica], &measurement.Total.Replicas[replica])
			}
			processes.addSample(os.Getpid(), &second.Generator, &measurement.Total.Generator)
		}
		processes.addMachineSample(&second, &measurement.Total)
		second.convertToCores(offset - secondStart)
		measurement.Seconds = append(measurement.Seconds, second)
	}
	measurement.Total.convertToCores(duration)
	return measurement
}

// SelectInterval returns the usage from start to end, except the memory. It assumes an even usage within each second.
func (m *Measurement) SelectInterval(start, end time.Duration) Interval {
	selected := Interval{Replicas: make([]Usage, len(m.Total.Replicas))}
	for index, second := range m.Seconds {
		overlap := max(0, min(end.Seconds(), float64(index+1))-max(start.Seconds(), float64(index)))
		for replica, usage := range second.Replicas {
			selected.Replicas[replica].CPUCores += overlap * usage.CPUCores
		}
		selected.Generator.CPUCores += overlap * second.Generator.CPUCores
		selected.GeneratorSpinCores += overlap * second.GeneratorSpinCores
		selected.StealCores += overlap * second.StealCores
		selected.Machine.AddScaled(second.Machine, overlap)
		selected.DiskWriteBytes += uint64(overlap * float64(second.DiskWriteBytes))
		selected.NetworkBytes += uint64(overlap * float64(second.NetworkBytes))
		selected.NetworkPacketCount += uint64(overlap * float64(second.NetworkPacketCount))
	}
	selected.convertToCores(end - start)
	return selected
}

// AddSpinTimes takes how long the generator spun in each second of duration.
func (m *Measurement) AddSpinTimes(spinTimes []time.Duration, duration time.Duration) {
	for index, spinTime := range spinTimes[:min(len(spinTimes), len(m.Seconds))] {
		m.Seconds[index].GeneratorSpinCores = spinTime.Seconds() / min(1, duration.Seconds()-float64(index))
		m.Total.GeneratorSpinCores += spinTime.Seconds() / duration.Seconds()
	}
}
