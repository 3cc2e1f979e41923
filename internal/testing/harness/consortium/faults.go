package consortium

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
	"github.com/rivenmoor/heptad/internal/testing/harness/wan"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// The conditions of the action link.
const (
	linkLossFraction      = 0.02
	linkBandwidthFraction = 0.1
)

// runIfLocal calls act if this machine runs the company's first process of this role.
func (m *machine) runIfLocal(role fleet.Role, company int, act func(company int) error) error {
	if m.isLocal(role, company) {
		return act(company)
	}
	return fault.ErrOtherMachine
}

func (m *machine) isLocal(role fleet.Role, company int) bool {
	return slices.ContainsFunc(m.servers, func(next server) bool {
		return next.Role == role && next.Company == company && next.Index == 0
	})
}

func (m *machine) KillReplica(replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, m.Control.KillReplica)
}

func (m *machine) StartReplica(replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, m.Control.StartReplica)
}

func (m *machine) EraseReplica(replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, m.Control.EraseReplica)
}

func (m *machine) PauseReplica(replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, m.Control.PauseReplica)
}

func (m *machine) ResumeReplica(replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, m.Control.ResumeReplica)
}

func (m *machine) KillIssuer(company int) error {
	return m.runIfLocal(fleet.IssuerRole, company, m.Control.KillIssuer)
}

func (m *machine) StartIssuer(company int) error {
	return m.runIfLocal(fleet.IssuerRole, company, m.Control.StartIssuer)
}

func (m *machine) RotateKeys(ctx context.Context, replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, func(int) error { return m.Control.RotateKeys(ctx, replica) })
}

func (m *machine) RevokeKey(ctx context.Context, replica int) error {
	return m.runIfLocal(fleet.ReplicaRole, replica, func(int) error { return m.Control.RevokeKey(ctx, replica) })
}

func (m *machine) SetReplicaMode(ctx context.Context, replica int, mode string) (count int, details map[string]int, err error) {
	err = m.runIfLocal(fleet.ReplicaRole, replica, func(int) (err error) {
		count, details, err = m.Control.SetReplicaMode(ctx, replica, mode)
		return err
	})
	return count, details, err
}

func (m *machine) SetSlowDisk(ctx context.Context, replica int, isSlow bool) (syncCount int, err error) {
	err = m.runIfLocal(fleet.ReplicaRole, replica, func(int) (err error) {
		syncCount, err = m.Control.SetSlowDisk(ctx, replica, isSlow)
		return err
	})
	return syncCount, err
}

// GetPrimary returns the last sample. It precedes the fault, so all machines resolve the same target.
func (m *machine) GetPrimary(context.Context) (int, error) { return int(m.primary.Load()), nil }

// LoseSite drops the site's packets if the network is emulated, and suspends its processes.
func (m *machine) LoseSite(replica int, definition workload.Fault) (child.Stop, error) {
	site := m.Workload.FindHomeSite(replica)
	restorePackets := func() packetCounts { return packetCounts{} }
	if m.network != nil {
		restorePackets = m.network.dropPackets(func(source, destination endpoint) bool {
			return source.site == site || destination.site == site
		})
	}
	serverCount, serverErr := m.signalServers(site, syscall.SIGSTOP)
	_, commandErr := m.sendCommand(fleet.Command{Kind: fleet.LoseSite, Site: site, MoveDuration: definition.MoveDuration.Duration})
	return func() (map[string]int, error) {
		counts := restorePackets()
		_, resumeErr := m.signalServers(site, syscall.SIGCONT)
		_, restoreErr := m.sendCommand(fleet.Command{Kind: fleet.RestoreSite, Site: site})
		details := counts.buildDetails()
		details["suspended_servers"], details[fault.EffectCountDetail] = serverCount, serverCount+counts.droppedCount
		return details, errors.Join(serverErr, commandErr, resumeErr, restoreErr)
	}, nil
}

// signalServers returns how many of this machine's servers run in the site.
func (m *machine) signalServers(site int, signal syscall.Signal) (serverCount int, err error) {
	for _, next := range m.servers {
		if pid := next.process.GetPID(); pid > 0 && next.FindSite(m.Workload) == site {
			err = errors.Join(err, syscall.Kill(pid, signal))
			serverCount++
		}
	}
	return serverCount, err
}

func (m *machine) ImpairLink(company int, definition workload.Fault) (child.Stop, error) {
	if m.network == nil {
		return stopWithoutEffect, nil
	}
	newImpairment := func() *wan.Impairment {
		if definition.Mode == workload.ModeLoss {
			return &wan.Impairment{LossFraction: linkLossFraction}
		}
		return &wan.Impairment{Link: &wan.Link{MbitPerSecond: linkBandwidthFraction * m.Workload.Network.CompanyMbitPerSecond}}
	}
	restorePackets := m.network.addImpairments(map[*wan.Impairment]pathSelector{
		newImpairment(): func(from, to endpoint) bool { return from.Company == company && usesCompanyLinks(from, to) },
		newImpairment(): func(from, to endpoint) bool { return to.Company == company && usesCompanyLinks(from, to) },
	})
	return func() (map[string]int, error) {
		counts := restorePackets()
		details := counts.buildDetails()
		details[fault.EffectCountDetail] = counts.droppedCount + counts.delayedCount
		return details, nil
	}, nil
}

func (m *machine) StartNetworkFault(id int, partition proxy.Fault) error {
	if m.network != nil {
		m.partitions[id] = m.network.dropPackets(selectPartition(partition.Targets, partition.Mode))
	}
	return nil
}

func (m *machine) EndNetworkFault(id int) (proxy.Outcome, error) {
	if m.network == nil {
		return proxy.Outcome{}, nil
	}
	counts := m.partitions[id]()
	return proxy.Outcome{EffectCount: counts.droppedCount, Details: counts.buildDetails()}, nil
}
