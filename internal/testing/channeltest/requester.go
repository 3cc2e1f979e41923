package channeltest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/network/transport"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/protocol/exchange"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// requester is a host's end of one channel. It is the inverse of replicatest.Translator: it
// sends each wire.ClientMessage as a request to one member, and turns the outcome into a wire.ReplicaMessage. It
// verifies no tag.
type requester struct {
	gateway   *gatewayClient
	member    int
	channelID uint64
	key       exchange.Key

	mutex sync.Mutex
	// conn is nil until the handshake has ended.
	conn           *Conn
	requestCounts  [2]uint64
	bindingVersion uint16
	// awaited holds the requests without an outcome, by number.
	awaited map[uint64]*awaitedRequest
	// lastFrame is the latest frame of reads, and lastFrameNumber that of its request.
	lastFrame       *wire.ReadFrame
	lastFrameNumber uint64
}

func dialRequester(ctx context.Context, address string, members *membership.MemberList, member int) (*Conn, error) {
	r := &requester{member: member, awaited: map[uint64]*awaitedRequest{}}
	gateway, err := dialGateway(ctx, address, members, r.handleItem)
	if err != nil {
		return nil, err
	}
	exporter, err := gateway.openChannel(member)
	if err != nil {
		gateway.cancel(err)
		return nil, err
	}
	conn := newConn(exporter, func() { gateway.cancel(transport.ErrClosed) })
	conn.requester = r
	context.AfterFunc(gateway.ctx, func() { conn.endChannel(context.Cause(gateway.ctx)) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateway, r.conn = gateway, conn
	r.channelID, r.key = exchange.DeriveChannel(exporter)
	return conn, nil
}

// sendMessages sends a ping as a question for the gateway's links, and any message but a wire.ClientMessage as a
// control.
func (r *requester) sendMessages(messages []transport.Message) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateway.sendItems(func(outbox *exchange.Outbox) {
		for _, message := range messages {
			decoded, isDecoded := message.(*wire.ClientMessage)
			switch {
			case !isDecoded:
				control := wire.AppendEncoded(nil, message, message.SizeVT())
				outbox.Add(exchange.KindRequest, r.buildRequest(&wire.ClientMessage{}, &wire.RequestContent{Control: control}))
			case decoded.GetPing():
				outbox.Add(exchange.KindReachability, exchange.Bytes{})
			default:
				outbox.Add(exchange.KindRequest, r.buildRequest(decoded, r.buildContent(decoded)))
			}
		}
	})
	return context.Cause(r.gateway.ctx)
}

// buildContent replays the number of the previous frame's request if a first round repeats that frame's number.
func (r *requester) buildContent(message *wire.ClientMessage) *wire.RequestContent {
	content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_SESSION}
	switch body := message.Body.(type) {
	case *wire.ClientMessage_OpenSession:
		content.Control = wire.Encode(buildProofControl(map[int]*wire.OpenSession{r.member: body.OpenSession}))
	case *wire.ClientMessage_Status:
		content.Control = wire.Encode(&wire.RequestControl{Call: &wire.RequestControl_Status{Status: true}})
	case *wire.ClientMessage_Write:
		content.Class, content.Write = wire.RequestClass_REQUEST_CLASS_WRITE, body.Write
		if len(body.Write) > exchange.MaxAnonymousContentBytes {
			content.Class = wire.RequestClass_REQUEST_CLASS_BULK
		}
	case *wire.ClientMessage_Read:
		frame := body.Read
		content.Class, content.Reads, content.MinSequence = selectReadClass(frame), frame.Reads, frame.MinSequence
		isFirstRound := frame.MinSequence == 0 && len(frame.Selection) == 0
		if isFirstRound && r.lastFrame != nil && r.lastFrame.Number == frame.Number {
			content.Number = r.lastFrameNumber
		} else {
			content.Number = r.takeNumber(content.Class)
		}
		r.lastFrame, r.lastFrameNumber = frame, content.Number
	}
	return content
}

func selectReadClass(frame *wire.ReadFrame) wire.RequestClass {
	switch {
	case frame.Number%2 == 1:
		return wire.RequestClass_REQUEST_CLASS_BULK
	case frame.IsKeyCheck:
		return wire.RequestClass_REQUEST_CLASS_WRITE
	}
	return wire.RequestClass_REQUEST_CLASS_READ
}

// buildProofControl takes the proofs of one session, by member.
func buildProofControl(proofs map[int]*wire.OpenSession) *wire.RequestControl {
	control := &wire.RequestControl{}
	for member, proof := range proofs {
		control.HostKey = proof.Host.PublicKey
		control.Sessions = []*wire.SessionProof{{Session: proof.Session, Chain: proof.Chain, Signature: proof.Signature}}
		control.ChannelProofs = append(control.ChannelProofs,
			&wire.ChannelProof{Member: uint32(member), Signature: proof.Host.Signature})
	}
	return control
}

func (r *requester) takeNumber(class wire.RequestClass) uint64 {
	count := &r.requestCounts[exchange.GetWindowIndex(class)]
	*count++
	return exchange.BuildRequestNumber(class, *count)
}

func (r *requester) buildRequest(message *wire.ClientMessage, content *wire.RequestContent) *wire.HostRequest {
	if content.Number == 0 {
		content.Number = r.takeNumber(content.Class)
	}
	if r.awaited[content.Number] == nil {
		r.awaited[content.Number] = newAwaitedRequest(message.RequestId, content)
	}
	request := &wire.HostRequest{
		Content: wire.Encode(content), Members: 1 << r.member, QuorumSize: 1, AsksForAllResults: len(content.Reads) > 0,
	}
	digest := exchange.ComputeRequestDigest(request.Content)
	request.Credentials = r.key.AppendCredential(nil, r.channelID, r.bindingVersion, &digest)
	return request
}

// AuthenticateAtGateway opens a session at f+1 members in one request, after which the gateway
// knows the host's account. signSession returns the session's proof for a channel.
func (c *Conn) AuthenticateAtGateway(signSession func(channel.Exporter) *wire.OpenSession) error {
	r := c.requester
	if r == nil {
		return nil
	}
	members := r.gateway.members
	exporters, proofs := map[int]channel.Exporter{r.member: c.exporter}, map[int]*wire.OpenSession{}
	for offset := 1; offset <= members.GetFaultCount(); offset++ {
		member := (r.member + offset) % len(members.Members)
		exporter, err := r.gateway.openChannel(member)
		if err != nil {
			return err
		}
		exporters[member] = exporter
	}
	for member, exporter := range exporters {
		proofs[member] = signSession(exporter)
	}
	content := &wire.RequestContent{Class: wire.RequestClass_REQUEST_CLASS_SESSION}
	content.Control = wire.Encode(buildProofControl(proofs))
	r.mutex.Lock()
	request := r.buildRequest(&wire.ClientMessage{}, content)
	r.mutex.Unlock()
	request.Members, request.Credentials, request.QuorumSize = 0, nil, uint32(len(exporters))
	for _, member := range slices.Sorted(maps.Keys(exporters)) {
		id, key := exchange.DeriveChannel(exporters[member])
		request.Members |= 1 << member
		request.Credentials = key.AppendCredential(request.Credentials, id, 0,
			new(exchange.ComputeRequestDigest(request.Content)))
	}
	r.gateway.sendItems(func(outbox *exchange.Outbox) { outbox.Add(exchange.KindRequest, request) })
	return r.waitForOutcome(content.Number)
}

func (r *requester) waitForOutcome(number uint64) error {
	ctx, cancel := context.WithTimeout(r.gateway.ctx, handshakeTimeout)
	defer cancel()
	for retry.SleepFor(ctx, pollInterval) {
		r.mutex.Lock()
		isAwaited := r.awaited[number] != nil
		r.mutex.Unlock()
		if !isAwaited {
			return nil
		}
	}
	return errors.Join(errors.New("the session proof has no outcome"), context.Cause(ctx))
}
