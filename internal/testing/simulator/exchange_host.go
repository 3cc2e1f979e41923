package simulator

import (
	"github.com/rivenmoor/heptad/internal/core/host"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// exchangeHost drives a host.Host, as internal/network/connpool does. It implements host.Driver.
// A session is the index of its key.
type exchangeHost struct {
	*host.Host
	simulation *Simulation
	client     *client
	sessions   []*host.Session // By key.
	// gateways has the gateway of each connection that is open.
	gateways         map[*host.Connection]*gatewayMachine
	uplink, downlink hostLink
	// onEffects may be nil.
	onEffects func(*host.Effects)
}

func (s *Simulation) newExchangeHost(sender *client, config host.Config) *exchangeHost {
	h := &exchangeHost{simulation: s, client: sender, gateways: map[*host.Connection]*gatewayMachine{}}
	h.uplink.limit, h.downlink.limit = &sender.uplink, &sender.downlink
	config.Driver, config.GatewayCount = h, len(s.listOwnGatewayIndexes(getClientMember(sender)))
	h.Host = host.New(config)
	for _, key := range sender.keys {
		h.sessions = append(h.sessions, h.NewSession(key.Credential))
	}
	return h
}

func (h *exchangeHost) startRead(read *Read, session int, isExempt bool) {
	started := &host.Read{Operation: host.Operation{Owner: read}, Message: wire.Read{Query: read.query}}
	read.exchange = started
	h.StartRead(h.simulation.GetTime(), h.sessions[session], started, isExempt)
}

func (h *exchangeHost) startWrite(write *Write, session int) {
	write.exchange.Owner = write
	h.StartWrite(h.simulation.GetTime(), h.sessions[session], write.exchange)
}

func (h *exchangeHost) cancelWrite(write *Write) { h.Cancel(&write.exchange.Operation) }

// startProbe has the host compare the answers of all members. Only checkMemberCounters looks at the outcome.
func (h *exchangeHost) startProbe() {
	started := &host.Probe{}
	started.Owner = callbackOwner(func() {})
	h.StartProbe(h.simulation.GetTime(), h.sessions[0], started)
}

func (h *exchangeHost) takeEffects() (taken hostEffects) {
	var effects host.Effects
	h.TakeEffects(h.simulation.GetTime(), &effects)
	if h.onEffects != nil {
		h.onEffects(&effects)
	}
	for _, completed := range effects.Completed {
		taken.completed = append(taken.completed, completed.Owner)
	}
	taken.adoptedMembers, taken.deadline = effects.AdoptedMembers, effects.Deadline
	return taken
}

// getCurrentGateway returns nil without a connection.
func (h *exchangeHost) getCurrentGateway() *gatewayMachine { return h.gateways[h.GetCurrentGateway()] }

func (h *exchangeHost) DialGateway(connection *host.Connection) {
	s, sender := h.simulation, h.client
	var target *gatewayMachine
	if connection.Member == host.NoMember {
		target = s.gateways[s.listOwnGatewayIndexes(getClientMember(sender))[connection.Index]]
	} else {
		target = s.findMachine(sender, connection.Member).gateway
	}
	connection.Cancel = func() {}
	end := func(cause error) {
		s.tracef("%s has no connection to %s: %v", sender.name, target.name, cause)
		delete(h.gateways, connection)
		h.HandleDisconnected(s.GetTime(), connection, cause)
		s.flushClient(sender)
	}
	s.dialGateway(sender, target, end, func(g *gatewayProcess) {
		conn := &itemSocket{socket: g.exchange.acceptHost(sender), filter: h.filterSentItems, hostLink: &h.uplink}
		conn.handleProgress = func(byteCount int) { h.HandleProgress(s.GetTime(), connection, byteCount) }
		conn.isBlocked, conn.handleClose = func() bool { return sender.isPaused }, func() { end(errSocketClosed) }
		conn.handleMessage = func(message []byte) {
			if sender.blockedMembers != 0 {
				message = filterItems(message, h.dropBlockedNotice)
			}
			s.traceItems(sender.name, target.name, message)
			if h.HandleMessage(s.GetTime(), connection, message) != nil {
				conn.Close()
			}
			s.flushClient(sender)
		}
		sender.gatewaySockets, h.gateways[connection] = append(sender.gatewaySockets, conn.socket), target
		if !h.HandleConnected(s.GetTime(), connection, conn) {
			conn.Close()
		}
		s.flushClient(sender)
	})
}

// dropBlockedNotice applies client.blockedMembers to the notices that answer no row. The member drops the rows.
func (h *exchangeHost) dropBlockedNotice(received item) []item {
	notice := decodeItem[wire.Notice](received, exchange.KindNotice)
	if notice != nil && notice.Number == 0 && h.client.blockedMembers.Has(int(notice.Member)) {
		return nil
	}
	return []item{received}
}

// filterSentItems tells the model of the host's writes.
func (h *exchangeHost) filterSentItems(message []byte) []byte {
	for sent := range iterateItems(message) {
		var content wire.RequestContent
		if request := decodeItem[wire.HostRequest](sent, exchange.KindRequest); request != nil {
			if _, err := exchange.DecodeContent(request.Content, &content); err != nil {
				h.simulation.failf(RuleReplicaFailure, "%s sent a malformed request: %v", h.client.name, err)
			}
			h.simulation.registerWrite(h.client, content.Write)
		}
	}
	return message
}

func (h *exchangeHost) StartHandshake(handshake *host.Handshake) channel.Pipe {
	s := h.simulation
	return s.startHostHandshake(h.client, handshake.Member, func(token []byte) { h.SendHandshake(handshake, token) },
		func(exporter channel.Exporter, err error) { h.EndHandshake(s.GetTime(), handshake, exporter, err) })
}
