package monitor

import "github.com/prometheus/procfs"

// MachineCores divides the CPU time per second of a whole machine, apart from Interval.StealCores.
type MachineCores struct {
	User   float64 `json:"user"`
	System float64 `json:"system"`
	// Interrupts is mostly the kernel's delivery of packets.
	Interrupts float64 `json:"interrupts"`
	// DiskWait is idle time in which a thread has waited for the disk.
	DiskWait float64 `json:"disk_wait"`
	Idle     float64 `json:"idle"`
}

func convertCPUStat(stat procfs.CPUStat) MachineCores {
	return MachineCores{
		User: stat.User + stat.Nice, System: stat.System, Interrupts: stat.IRQ + stat.SoftIRQ,
		DiskWait: stat.Iowait, Idle: stat.Idle,
	}
}

// AddScaled adds factor times other.
func (c *MachineCores) AddScaled(other MachineCores, factor float64) {
	c.User += factor * other.User
	c.System += factor * other.System
	c.Interrupts += factor * other.Interrupts
	c.DiskWait += factor * other.DiskWait
	c.Idle += factor * other.Idle
}
