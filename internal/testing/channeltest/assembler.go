package channeltest

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/assembler"
	"github.com/rivenmoor/heptad/internal/core/hostapi/replicatest"
	"github.com/rivenmoor/heptad/internal/network/gatewaynet"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// translatedChannels holds the open channels. Its mutex guards all of a Gateway's assemblers too.
type translatedChannels struct {
	mutex sync.Mutex
	byID  map[uint64]*replicatest.Translator
}

// hostAssembler is a real gateway core for one host, whose links end at the Gateway's channels.
type hostAssembler struct {
	*Gateway
	// ctx ends with the connection. The channels outlive it, until channelContext ends.
	ctx, channelContext context.Context
	conn                *transport.Conn
	core                *assembler.Gateway
	timer               *time.Timer
	servers             sync.WaitGroup
	// events wait for the end of the core's current call.
	events []func()
}

// memberLink implements exchange.Sink for the core's link to one member.
type memberLink struct {
	replicatest.Link
	host   *hostAssembler
	member int
	// These describe the latest handshake. isFinishing is set once it has the host's last flight.
	pipe        *gatewaynet.Pipe
	number      uint32
	isFinishing bool
	hasReplied  bool
	heldRows    [][]byte
}

// connSink implements exchange.Sink for a host's connection. The host notices one that has failed.
type connSink struct{ *transport.Conn }

func (s connSink) Send(message []byte)     { _ = s.Conn.Send(transport.Encoded(message)) }
func (s connSink) SendBulk(message []byte) { _ = s.Conn.SendBulk(bytes.Clone(message)) }

// quorumSizes implements assembler.Members for a number of voters.
type quorumSizes int

func (s quorumSizes) GetFaultCount() int { return membership.ComputeFaultCount(int(s)) }
func (s quorumSizes) GetQuorumSize() int { return membership.ComputeQuorumSize(int(s)) }

// assembleForHost implements ServeHost.
func (g *Gateway) assembleForHost(ctx context.Context, conn *transport.Conn) {
	h := &hostAssembler{Gateway: g, channelContext: ctx, conn: conn}
	ctx, cancel := context.WithCancel(ctx)
	h.ctx = ctx
	defer h.servers.Wait()
	defer cancel()
	context.AfterFunc(ctx, conn.Close)
	const maxBytes = 256 << 20
	conn.SetOptions(transport.Options{
		MaxFrameBytes: exchange.MaxRequestMessageBytes, MaxQueuedBytes: maxBytes, MaxBulkBytes: maxBytes,
	})
	getMembers := func() assembler.Members { return quorumSizes(g.Reachable.GetCount()) }
	h.core = assembler.New(assembler.Config{GetMembers: getMembers}, time.Now())
	var host *assembler.Host
	h.runTurn(func() {
		for member := range g.Reachable.All() {
			h.addLink(member)
		}
		host = h.core.AddHost(time.Now(), connSink{conn})
	})
	for {
		message, err := conn.ReadFrame()
		if err != nil {
			return
		}
		h.runTurn(func() {
			if host.HandleMessage(time.Now(), g.lowerQuorumSizes(message)) != nil {
				conn.Close()
			}
		})
	}
}

// lowerQuorumSizes applies QuorumSize to the requests in a host's message.
func (g *Gateway) lowerQuorumSizes(message []byte) (lowered []byte) {
	if g.QuorumSize == 0 {
		return message
	}
	for len(message) > 0 {
		kind, payload, rest, _ := exchange.CutItem(message) // The host under test has encoded it.
		if request := (&wire.HostRequest{}); kind == exchange.KindRequest && request.UnmarshalVT(payload) == nil {
			request.QuorumSize = min(request.QuorumSize, uint32(g.QuorumSize))
			payload = wire.Encode(request)
		}
		lowered, message = exchange.AppendItem(lowered, kind, exchange.Bytes(payload)), rest
	}
	return lowered
}

func (h *hostAssembler) addLink(member int) {
	link := &memberLink{host: h, member: member}
	link.FindChannel = func(id uint64) *replicatest.Translator { return h.translated.byID[id] }
	link.Link.Send = func(kind exchange.Kind, payload wire.Encodable) {
		message := exchange.AppendItem(nil, kind, payload)
		// A script may cause what no correct member sends, and the link serves the next request all the same.
		h.events = append(h.events, func() { _ = h.core.HandleLinkMessage(time.Now(), member, message) })
		h.scheduleTurn(0)
	}
	h.core.SetLink(time.Now(), member, link)
}

// runTurn runs event and all that follow from it under the mutex.
func (h *hostAssembler) runTurn(event func()) {
	h.translated.mutex.Lock()
	defer h.translated.mutex.Unlock()
	var deadline time.Time
	for h.events = append(h.events, event); len(h.events) > 0; {
		events := h.events
		h.events = nil
		for _, run := range events {
			run()
		}
		deadline = h.core.FinishTurn(time.Now())
	}
	if !deadline.IsZero() {
		h.scheduleTurn(time.Until(deadline))
	}
}

// scheduleTurn requires the mutex.
func (h *hostAssembler) scheduleTurn(delay time.Duration) {
	if h.timer != nil {
		h.timer.Stop()
	}
	if h.ctx.Err() == nil {
		h.timer = time.AfterFunc(delay, func() { h.runTurn(func() {}) })
	}
}

func (l *memberLink) Send(message []byte) {
	for message = bytes.Clone(message); len(message) > 0; {
		kind, payload, rest, _ := exchange.CutItem(message) // The core has encoded it.
		if message = rest; kind == exchange.KindHandshake {
			l.handleHandshakePart(payload)
		} else if l.isFinishing {
			l.heldRows = append(l.heldRows, payload)
		} else {
			l.HandleRow(payload)
		}
	}
}

func (l *memberLink) SendBulk(message []byte) { l.Send(message) }
func (l *memberLink) GetQueuedBytes() int     { return 0 }
func (l *memberLink) Close()                  {}

func (l *memberLink) handleHandshakePart(payload []byte) {
	part, h := &wire.HandshakePart{}, l.host
	if part.UnmarshalVT(payload) != nil || len(part.Data) == 0 {
		return
	}
	if l.pipe == nil || l.number != part.Number {
		send := func(sent []byte) {
			h.runTurn(func() {
				l.hasReplied = true
				l.Link.Send(exchange.KindHandshake, &wire.HandshakePart{Route: part.Route, Number: part.Number, Data: sent})
			})
		}
		pipe := gatewaynet.NewPipe(h.ctx, handshakeTimeout, h.conn.GetRemoteAddress(), send)
		l.pipe, l.number, l.hasReplied = pipe, part.Number, false
		h.servers.Go(func() { l.acceptChannel(pipe) })
	}
	l.isFinishing = l.hasReplied && l.pipe.Context.Err() == nil
	l.pipe.Deliver(part.Data)
}

// acceptChannel starts a channel that outlives the host's connection.
func (l *memberLink) acceptChannel(pipe *gatewaynet.Pipe) {
	h := l.host
	if h.InterceptHandshake != nil && h.InterceptHandshake(l.member, pipe) {
		return
	}
	exporter := h.acceptHandshake(l.member, pipe)
	h.runTurn(func() {
		if exporter != nil {
			h.openTranslatedChannel(l.member, exporter)
		}
		for _, row := range l.heldRows {
			l.HandleRow(row)
		}
		l.heldRows, l.isFinishing = nil, false
	})
}

// openTranslatedChannel requires the mutex.
func (h *hostAssembler) openTranslatedChannel(member int, exporter []byte) {
	channels, translator := &h.translated, replicatest.NewTranslator(member, exporter)
	opened := newConn(exporter, func() {
		channels.mutex.Lock()
		defer channels.mutex.Unlock()
		delete(channels.byID, translator.GetID())
	})
	opened.translate = func(reply *wire.ReplicaMessage) {
		channels.mutex.Lock()
		defer channels.mutex.Unlock()
		translator.HandleReply(reply)
	}
	translator.HandleRequest = func(request *wire.ClientMessage) { opened.deliverMessage(wire.Encode(request)) }
	if channels.byID == nil {
		channels.byID = map[uint64]*replicatest.Translator{}
	}
	channels.byID[translator.GetID()] = translator
	go func() {
		defer opened.Close()
		defer context.AfterFunc(h.channelContext, opened.Close)()
		h.ServeChannel(member, opened)
	}()
}
