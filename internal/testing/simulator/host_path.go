package simulator

import (
	"errors"
	"time"

	"github.com/rivenmoor/heptad/internal/core/hostapi"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

type hostEffects struct {
	completed      []hostapi.Owner
	adoptedMembers *membership.MemberList
	deadline       time.Time
}

// callbackOwner is called at the completion of its operation.
type callbackOwner func()

// IsAbandoned implements hostapi.Owner.
func (callbackOwner) IsAbandoned() bool { return false }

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

// authenticationTimeout bounds the dial of a gateway, and the life of a connection without a session.
const authenticationTimeout = 10 * time.Second

var errDialTimeout = errors.New("the gateway does not answer")

// pauseClient freezes a host that uses gateways. Its timer fires before it reads what has arrived meanwhile.
func (s *Simulation) pauseClient(sender *client) (resume func()) {
	sender.isPaused = true
	return func() {
		sender.isPaused = false
		s.flushClient(sender)
		for _, index := range s.random.Perm(len(sender.gatewaySockets)) {
			sender.gatewaySockets[index].readMessages()
		}
	}
}
