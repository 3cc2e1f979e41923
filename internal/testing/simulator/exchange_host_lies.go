package simulator

import (
	"bytes"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/wire"
)

// byzantineLink is a Byzantine host's channel to one member, and a link of its company's gateway, which it controls.
type byzantineLink struct {
	*itemSocket
	host   *byzantineHost
	target *process
	// exporter is nil until the handshake has ended.
	exporter channel.Exporter
	// lastRow is the last first row.
	lastRow *wire.RequestRow
}

// findLink returns nil until the member has a channel to the host. It starts the handshake if there is none.
func (h *byzantineHost) findLink(member int) *byzantineLink {
	if l := h.links[member]; l != nil && !l.isClosed {
		if l.exporter == nil {
			return nil
		}
		return l
	}
	if target := h.simulation.findServer(h.simulation.clients[0], member); target != nil {
		h.links[member] = h.openLink(target)
	}
	return nil
}

func (h *byzantineHost) openLink(target *process) *byzantineLink {
	s := h.simulation
	dialed, accepted := s.newSocketPair(nil, target)
	accepted.isReachable = func() bool { return s.clients[0].canReach(target.machine) }
	dialed.isReachable = accepted.isReachable
	target.exchange.acceptLink(accepted, byzantineCompany)
	l := &byzantineLink{itemSocket: &itemSocket{socket: dialed}, host: h, target: target}
	handshake := &handshakeEnd{simulation: s, member: target.member, run: func(task func()) { s.scheduleAfter(0, task) }}
	handshake.send = func(token []byte) {
		l.Send(buildItem(exchange.KindHandshake, &wire.HandshakePart{Route: 1, Number: 1, Data: token}).appendTo(nil))
	}
	handshake.finish = l.finishHandshake
	dialed.handleMessage = func(message []byte) {
		for received := range iterateItems(message) {
			if h.observeItem != nil {
				h.observeItem(target.member, received)
			}
			if part := decodeItem[wire.HandshakePart](received, exchange.KindHandshake); part != nil {
				handshake.Deliver(part.Data)
			} else if !target.isByzantine && bytes.Contains(received.payload, []byte(valuePrefix)) {
				s.failf(RuleUnauthorized, "%s gave the Byzantine host the item %.200q", target.name, received.payload)
			} else if answer := decodeItem[wire.AnswerRow](received, exchange.KindAnswerRow); answer != nil {
				h.statementCount += len(answer.Statements) / exchange.StatementSize
			}
		}
	}
	handshake.start(s.clients[0])
	return l
}

// finishHandshake proves every session, including the one whose private key the host lacks.
func (l *byzantineLink) finishHandshake(flight *handshakeFlight) {
	if flight == nil {
		l.Close()
		return
	}
	l.exporter = flight.exporter
	h, clusterID := l.host, l.simulation.genesis.ClusterID
	control := &wire.RequestControl{HostKey: h.hostKey.GetPublicKey(), ChannelProofs: []*wire.ChannelProof{{
		Member: uint32(l.target.member), Signature: l.exporter.SignConnection(clusterID, h.hostKey).Signature,
	}}}
	for session, key := range h.keys {
		control.Sessions = append(control.Sessions, &wire.SessionProof{
			Session: uint32(session + 1), Chain: key.Chain,
			Signature: channel.EndorseHostKey(clusterID, key.Credential, control.HostKey),
		})
	}
	content := h.buildContent(wire.RequestClass_REQUEST_CLASS_SESSION)
	content.Control = wire.Encode(control)
	l.sendContent(content)
}

// buildContent returns an empty request with a new number.
func (h *byzantineHost) buildContent(class wire.RequestClass) *wire.RequestContent {
	h.lastNumber++
	return &wire.RequestContent{Class: class, Number: exchange.BuildRequestNumber(class, h.lastNumber)}
}

// buildGets returns a request with a get of key by each session.
func (h *byzantineHost) buildGets(key int, sessions ...int) *wire.RequestContent {
	content := h.buildContent(wire.RequestClass_REQUEST_CLASS_READ)
	for _, session := range sessions {
		content.Reads = wire.AppendPacked(content.Reads, &wire.Read{Session: uint32(session + 1), Query: buildGet(key)})
	}
	return content
}

func (h *byzantineHost) buildWrite(encoded []byte) *wire.RequestContent {
	content := h.buildContent(drawElement(h.simulation.lieRandom, wire.RequestClass_REQUEST_CLASS_WRITE,
		wire.RequestClass_REQUEST_CLASS_BULK, wire.RequestClass_REQUEST_CLASS_REVOCATION))
	content.Write = encoded
	return content
}

// appendCredential adds a valid tag, whatever content has.
func (l *byzantineLink) appendCredential(output, content []byte) []byte {
	id, key := exchange.DeriveChannel(l.exporter)
	return key.AppendCredential(output, id, 0, new(exchange.ComputeRequestDigest(content)))
}

func (l *byzantineLink) sendContent(content *wire.RequestContent) {
	encoded := wire.Encode(content)
	l.lastRow = &wire.RequestRow{
		Id: l.lastRow.GetId() + 1, Route: 1, Content: encoded, Credential: l.appendCredential(nil, encoded),
		IncludesResults: true, AcceptsUpdates: true,
	}
	l.sendRow(l.lastRow)
}

func (l *byzantineLink) sendRow(row *wire.RequestRow) {
	l.simulation.statistics.LieCount++
	l.Send(buildItem(exchange.KindRequestRow, row).appendTo(nil))
}

// sendContent does nothing for a member without a channel.
func (h *byzantineHost) sendContent(member int, content *wire.RequestContent) {
	if l := h.findLink(member); l != nil {
		l.sendContent(content)
	}
}

// sendThroughGateway sends a request to the gateway of the correct hosts, with a varied header, and ignores the reply.
func (h *byzantineHost) sendThroughGateway(content *wire.RequestContent, copyCount int) {
	s := h.simulation
	target := s.clients[0].exchange.getCurrentGateway()
	if target == nil || target.findProcess() == nil {
		return
	}
	request := &wire.HostRequest{Content: wire.Encode(content), QuorumSize: uint32(s.genesis.Epoch.GetQuorumSize())}
	for member := range h.links {
		if l := h.findLink(member); l != nil {
			request.Members, request.Credentials = request.Members|1<<member, l.appendCredential(
				request.Credentials,
				request.Content,
			)
		}
	}
	conn := &itemSocket{socket: target.running.exchange.acceptHost(s.clients[0])}
	conn.handleMessage = func([]byte) {}
	for range copyCount {
		sent := drawElement(s.lieRandom, request, varyMessage(s.adversary, request))
		conn.Send(buildItem(exchange.KindRequest, sent).appendTo(nil))
	}
	s.scheduleAfter(s.lieRandom.drawDuration(0, 100*time.Millisecond), conn.Close)
}

// sendRequestLie sends one random invalid or replayed request to a random member.
func (h *byzantineHost) sendRequestLie() {
	s, a, r := h.simulation, h.simulation.adversary, h.simulation.lieRandom
	l := h.findLink(r.IntN(len(s.companies)))
	if l == nil {
		return
	}
	content := h.buildGets(r.IntN(KeyCount), r.Perm(byzantineSessionCount+1)...)
	if r.drawBool(0.4) {
		frame := h.signWriteFrame(ownSession, r.IntN(byzantineSessionCount), r.IntN(byzantineSessionCount))
		content = h.buildWrite(frame.Encoded)
	}
	h.earlierContents = rememberElement(r, h.earlierContents, content)
	switch r.IntN(10) {
	case 0: // Some members get it from the host, and a Byzantine primary may propose it (W6).
		request := h.buildUnsignedWrite(r.IntN(byzantineSessionCount))
		a.earlierRequests, content = rememberElement(r, a.earlierRequests, request), h.buildWrite(request.Encoded)
		for _, receiver := range r.Perm(len(s.companies))[r.IntN(2):] {
			h.sendContent(receiver, content)
		}
	case 1, 2:
		content = varyMessage(a, content)
	case 3:
		content = drawElement(r, h.earlierContents...)
	case 4:
		if len(a.earlierRequests) > 0 { // A correct host's write, changed or not.
			content = h.buildWrite(drawElement(r, a.earlierRequests...).Encoded)
			content = drawElement(r, content, varyMessage(a, content))
		}
	case 5:
		for range floodLength {
			l.sendContent(drawElement(r, content, h.buildGets(0, ownSession)))
		}
	case 6, 7:
		h.sendThroughGateway(content, drawElement(r, 1, floodLength))
	}
	l.sendContent(content)
	round := l.lastRow.CloneVT()
	round.IsLaterRound, round.MinSequence = true, r.Uint64N(s.ledger.getSequence()+2)
	l.sendRow(drawElement(r, round, varyMessage(a, round)))
}
