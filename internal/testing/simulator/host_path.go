package simulator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/core/router"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// hostPath is a host on one of the two request paths. A session is the index of its key.
type hostPath interface {
	startRead(read *Read, session int, isExempt bool)
	startWrite(write *Write, session int)
	cancelWrite(write *Write)
	// startProbe has the host compare the answers of all members. Only checkMemberCounters looks at the outcome.
	startProbe()
	takeEffects() hostEffects
	GetStatistics() hostapi.Statistics
	GetMemberCounters() []hostapi.MemberCounters
}

type hostEffects struct {
	completed      []hostapi.Owner
	adoptedMembers *membership.MemberList
	deadline       time.Time
}

// callbackOwner is called at the completion of its operation.
type callbackOwner func()

// IsAbandoned implements hostapi.Owner.
func (callbackOwner) IsAbandoned() bool { return false }

// streamHost implements hostPath with clientcore and router.
type streamHost struct {
	*clientcore.Host
	simulation *Simulation
	client     *client
}

func (h streamHost) startRead(read *Read, session int, isExempt bool) {
	read.core = &clientcore.Read{Operation: clientcore.Operation{Owner: read}, Message: wire.Read{Query: read.query}}
	h.StartRead(h.simulation.GetTime(), h.client.sessions[session], read.core, isExempt)
}

func (h streamHost) startWrite(write *Write, session int) {
	write.core.Owner = write
	h.StartWrite(h.simulation.GetTime(), h.client.sessions[session], &write.core)
}

func (h streamHost) cancelWrite(write *Write) { h.Cancel(&write.core.Operation) }

func (h streamHost) startProbe() {
	started := &clientcore.Probe{}
	started.Owner = callbackOwner(func() {})
	h.StartProbe(h.simulation.GetTime(), h.client.sessions[0], started)
}

func (h streamHost) takeEffects() (taken hostEffects) {
	var effects router.Effects
	h.client.router.TakeEffects(h.simulation.GetTime(), &effects)
	for _, unflushed := range effects.UnflushedGateways {
		unflushed.Flush()
	}
	for _, hints := range effects.Hints {
		if h.client.onHints != nil {
			h.client.onHints(hints)
		}
	}
	for _, completed := range effects.Completed {
		taken.completed = append(taken.completed, completed.Owner)
	}
	taken.adoptedMembers, taken.deadline = effects.AdoptedMembers, effects.Deadline
	return taken
}

// dialGateway calls either connect or end, after the time of a TCP and TLS handshake.
func (s *Simulation) dialGateway(
	sender *client,
	target *gatewayMachine,
	end func(error),
	connect func(*gatewayProcess),
) {
	deadline := s.now + authenticationTimeout
	var attempt func()
	attempt = func() {
		switch g := target.findProcess(); {
		case g == nil || sender.hasNoRoute || (g.owner != nil && sender.hasOnlySeparateGateways):
			end(errConnectionRefused)
		case g.isFrozen() && s.now < deadline:
			s.scheduleAfter(retransmissionInterval, attempt)
		case g.isFrozen():
			end(errDialTimeout)
		default:
			s.tracef("%s connects to %s", sender.name, target.name)
			connect(g)
		}
	}
	hostSite, replica := s.getHostSite(getClientMember(sender)), &process{machine: target.replica}
	s.scheduleAfter(4*s.drawSiteLatency(hostSite, s.options.Sites.getSite(replica), nil, nil), attempt)
}

// startHostHandshake runs the host's end of a channel's handshake.
func (s *Simulation) startHostHandshake(
	sender *client, member int, send func(token []byte), finish func(channel.Exporter, error),
) channel.Pipe {
	end := &handshakeEnd{simulation: s, member: member, run: func(task func()) { s.scheduleAfter(0, task) }}
	end.send = func(token []byte) {
		send(token)
		s.flushClient(sender)
	}
	end.finish = func(flight *handshakeFlight) {
		s.tracef("%s ends a handshake with member=%d has_succeeded=%t", sender.name, member, flight != nil)
		if flight == nil {
			finish(nil, errHandshakeFailed)
		} else {
			finish(flight.exporter, nil)
		}
		s.flushClient(sender)
	}
	return end.start(sender)
}
