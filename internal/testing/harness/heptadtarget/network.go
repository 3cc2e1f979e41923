package heptadtarget

import (
	"github.com/rivenmoor/heptad/internal/testing/harness/proxy"
)

// attachProxy starts the proxy if a fault needs it. A role is resolved only when its fault fires, so
// it stands for every replica here.
func (s *system) attachProxy() (err error) {
	var possibleFaults []proxy.Fault
	for _, fault := range s.Workload.Faults {
		if !fault.UsesProxy() {
			continue
		}
		possible := proxy.Fault{Mode: fault.Mode, Targets: fault.Target.Indexes, HostCount: fault.HostCount}
		if fault.Target.Role != "" {
			for replica := range s.cluster.Companies {
				possible.Targets = append(possible.Targets, replica)
			}
		}
		possibleFaults = append(possibleFaults, possible)
	}
	if len(possibleFaults) > 0 {
		s.proxy, err = proxy.Attach(s.cluster, possibleFaults)
	}
	return err
}

func (s *system) getHostAddresses(host int) map[string]string {
	if s.proxy == nil {
		return nil
	}
	return s.proxy.GetHostAddresses(s.cluster, host)
}

func (s *system) closeProxy() {
	if s.proxy == nil {
		return
	}
	if err := s.proxy.Close(); err != nil {
		s.recordExit(nil, err)
	}
}

func (s *system) StartNetworkFault(id int, fault proxy.Fault) error {
	return s.proxy.StartFault(id, fault)
}
func (s *system) EndNetworkFault(id int) (proxy.Outcome, error) { return s.proxy.EndFault(id) }
