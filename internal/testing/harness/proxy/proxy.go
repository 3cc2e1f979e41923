// Package proxy injects network faults between the processes of a loopback cluster that the harness
// has started. It cuts, drops, delays and throttles bytes, and it terminates connections with the keys of f
// Byzantine members, with retired keys and with a forged root. Nothing here is linked into heptad.
package proxy

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

// Link is the connection that one replica or client host dials to one replica.
type Link struct {
	// Source is a member index, or a host index if IsHost is set.
	Source int
	IsHost bool
	// IsGateway marks the link of the gateway that member Source embeds.
	IsGateway   bool
	Destination int
}

func (l Link) getDestinationAddress(members *membership.MemberList) string {
	if l.IsHost || l.IsGateway {
		return members.Members[l.Destination].ClientAddress
	}
	return members.Members[l.Destination].PeerAddress
}

// Config describes the cluster and the links that pass through the proxy.
type Config struct {
	GenesisPath string
	Companies   []Company
	Links       []Link
	// CopiesKeys is required by every fault for which Fault.UsesKeys reports true.
	CopiesKeys bool
}

// Company locates one member's files.
type Company struct {
	ReplicaConfigPath, OperatorPath string
}

type server struct {
	genesis *membership.Genesis
	keys    *keyStore // Nil unless Config.CopiesKeys is set.
	relays  []*relay

	mutex  sync.Mutex
	faults []*activeFault
}

// startServer listens on one free loopback port per link, until ctx ends.
func startServer(ctx context.Context, settings Config) (*server, error) {
	genesis, err := config.LoadGenesis(settings.GenesisPath)
	if err != nil {
		return nil, err
	}
	if err := checkConfig(settings, genesis.Epoch.MemberList); err != nil {
		return nil, err
	}
	s := &server{genesis: genesis}
	if settings.CopiesKeys {
		if s.keys, err = startKeyStore(ctx, genesis, settings.Companies); err != nil {
			return nil, err
		}
	}
	for _, link := range settings.Links {
		started, err := startRelay(ctx, link, link.getDestinationAddress(genesis.Epoch.MemberList), route{})
		if err != nil {
			return nil, err
		}
		s.relays = append(s.relays, started)
	}
	return s, nil
}

func checkConfig(settings Config, members *membership.MemberList) error {
	if len(settings.Companies) != members.GetMemberCount() {
		return fmt.Errorf("%d companies are configured, expected %d", len(settings.Companies), members.GetMemberCount())
	}
	for _, member := range members.Members {
		for _, address := range []string{member.PeerAddress, member.ClientAddress} {
			if err := checkLoopback(address); err != nil {
				return err
			}
		}
	}
	for _, link := range settings.Links {
		if link.Destination < 0 || link.Destination >= members.GetMemberCount() {
			return fmt.Errorf("link destination %d is outside [0, %d)", link.Destination, members.GetMemberCount())
		}
	}
	return nil
}

func checkLoopback(address string) error {
	if !config.IsLoopbackAddress(address) {
		return fmt.Errorf("address is %q, expected a loopback IP address and a port", address)
	}
	return nil
}

func (s *server) startFault(ctx context.Context, id int, fault Fault) error {
	if err := fault.validate(s.genesis.Epoch.GetMemberCount()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findFault(id) >= 0 {
		return fmt.Errorf("fault %d is already active", id)
	}
	active := &activeFault{Fault: fault, id: id, genesis: s.genesis, keys: s.keys, details: map[string]int{}}
	active.ctx, active.cancel = context.WithCancel(ctx)
	if fault.UsesKeys() {
		if err := active.acquireIdentities(s.selectByzantineMembers(fault)); err != nil {
			active.cancel()
			return err
		}
	}
	s.faults = append(s.faults, active)
	s.updateRules()
	if fault.UsesKeys() {
		active.startAttack(func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.updateRules()
		})
	}
	return nil
}

// selectByzantineMembers returns the last f members, preferring those that are not targets.
// Concurrent faults share theirs, so that no more than f members are faulty at a time.
func (s *server) selectByzantineMembers(fault Fault) []int {
	for _, other := range s.faults {
		if other.UsesKeys() {
			return other.byzantineMembers
		}
	}
	var others []int
	for member := range s.genesis.Epoch.GetMemberCount() {
		if !fault.isTarget(member) {
			others = append(others, member)
		}
	}
	candidates := slices.Concat(fault.Targets, others)
	return candidates[len(candidates)-s.genesis.Epoch.GetFaultCount():]
}

// getOutcome returns what a fault has done so far, and ends it if shouldEnd is set.
func (s *server) getOutcome(id int, shouldEnd bool) (Outcome, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findFault(id)
	if index < 0 {
		return Outcome{}, fmt.Errorf("fault %d is not active", id)
	}
	active := s.faults[index]
	if shouldEnd {
		active.cancel()
		s.faults = slices.Delete(s.faults, index, index+1)
		s.updateRules()
	}
	return active.getOutcome(), nil
}

func (s *server) findFault(id int) int {
	return slices.IndexFunc(s.faults, func(active *activeFault) bool { return active.id == id })
}

// updateRules gives each link the strongest treatment of any fault. It requires s.mutex.
func (s *server) updateRules() {
	for _, relay := range s.relays {
		var strongest rule
		for _, active := range s.faults {
			if treatment := active.selectTreatment(relay.link); treatment > strongest.treatment {
				strongest = rule{treatment: treatment, fault: active}
			}
		}
		relay.setRule(strongest)
	}
}
