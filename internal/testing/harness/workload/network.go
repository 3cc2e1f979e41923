package workload

import "fmt"

// The values of Fault.Mode for the actions partition and proxy.
const (
	// ModeInbound cuts only what the targets receive, and ModeOutbound only what they send.
	ModeInbound  = "inbound"
	ModeOutbound = "outbound"

	// ModeDrop ends each connection within 500 ms.
	ModeDrop = "drop"
	// ModeDelay holds each segment for 100 ms.
	ModeDelay = "delay"
	// ModeReplay sends the target's binding and votes on other connections, and ordered requests again.
	ModeReplay = "replay"
	// ModeForge mixes votes under current and retired keys, and binds with retired keys and a forged root.
	ModeForge = "forge"
	// ModeEclipse lets the targets and hosts reach only twins and impostors, which offer forged blocks, bindings,
	// answers and receipts. It needs a RotateAll inside it, so that the proxy can sign a commit certificate that is
	// valid in the targets' epoch. The targets then also hear one correct member, since a replica requests blocks only
	// when f+1 are ahead. The fault fails if a target executes a forged block.
	ModeEclipse = "eclipse"
	// ModeEclipseGroup is ModeEclipse, in which the targets and hosts also reach the targets.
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
