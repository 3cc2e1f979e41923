package workload

import "fmt"

// The values of Fault.Mode for the actions partition and proxy.
const (
	// ModeInbound cuts only what the targets receive, and ModeOutbound only what they send.
	ModeInbound  = "inbound"
	ModeOutbound = "outbound"

	ModeDrop         = "drop"
	ModeDelay        = "delay"
	ModeReplay       = "replay"
	ModeForge        = "forge"
	ModeEclipse      = "eclipse"
	ModeEclipseGroup = "eclipse_group"
)

// maxFaultHostCount bounds the proxy's file descriptors: it needs three per host and replica.
const maxFaultHostCount = 100

// The modes of each action. A partition without a mode cuts both directions.
var (
	PartitionModes = []string{"", ModeInbound, ModeOutbound}
	ProxyModes     = []string{ModeDrop, ModeDelay, ModeReplay, ModeForge, ModeEclipse, ModeEclipseGroup}
)

// UsesProxy reports whether the fault needs the proxy process.
func (f *Fault) UsesProxy() bool { return f.Action == Partition || f.Action == Proxy }

func (f *Fault) validateHostCount() error {
	if f.HostCount < 0 || f.HostCount > maxFaultHostCount {
		return fmt.Errorf("host_count is %d, expected 0 to %d", f.HostCount, maxFaultHostCount)
	}
	if f.HostCount > 0 && (!f.UsesProxy() || f.Mode == ModeOutbound || f.Mode == ModeReplay || f.Mode == ModeForge) {
		return fmt.Errorf("action %q with mode %q takes no host_count", f.Action, f.Mode)
	}
	return nil
}
