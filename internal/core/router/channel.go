package router

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/tokenbucket"
	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

var (
	errClosedByHost    = errors.New("the host has closed the channel")
	errClosedByReplica = errors.New("the replica has closed the channel")
	errNoRoute         = errors.New("no gateway reaches the replica")
	errRouteClosed     = errors.New("the gateway states that the replica has refused or forgotten the channel")
)

type channelState int

const (
	// idle has no Dial of the Host.
	idle channelState = iota
	// opening has handshakes, or waits for a gateway.
	opening
	open
	// failed has yet to be reported to the Host.
	failed
)

// memberChannel is the channel to one member, over all its handshakes.
type memberChannel struct {
	router *Router
	member int
	state  channelState
	// err is the last failure since dial.
	err  error
	dial clientcore.Dial
	// isFailing reports that the gateways tried so far do not serve the channel.
	isFailing bool
	paths     []*path
	// reopenTime is when a dispensable channel starts its handshake.
	reopenTime time.Time
	// probeBudget pays for the channel's probes, and budget for its other repairs.
	budget, probeBudget tokenbucket.Bucket
	// hostCount is the member's latest wire.ReplicaMessage_HostCount.
	hostCount uint32

	stream   *channel.Stream
	openTime time.Time
	routeState
}

func (c *memberChannel) startOpening(dial clientcore.Dial) {
	c.state, c.dial, c.err = opening, dial, nil
	c.reopenTime = c.router.now.Add(c.router.drawFleetDelay(reopenDelayPerHost))
	for _, p := range c.paths {
		p.isTried = false
	}
}

// fail ends the channel. The replica is told if it may not know. The Host would take a nil cause for an empty reply.
func (c *memberChannel) fail(cause error) {
	if c.current != nil {
		c.stream.SendEmptyRecord(c.current.gateway.getSink(), c.current.address, channel.FlagClose)
	}
	for _, p := range c.paths {
		p.closeRoute()
	}
	c.state, c.err, c.stream, c.current, c.isFailing = failed, cmp.Or(cause, errNoRoute), nil, nil, true
	c.router.scheduleDeadline(c.router.now) // The Host hears of it in the next TakeEffects.
}

// abandon is fail for a cause that only gateways report, which must not fail a call (G2).
func (c *memberChannel) abandon(cause error) {
	c.router.host.RequeueCalls(c.member)
	c.fail(cause)
}

// handlePacket takes a record from any route, because the record proves itself.
func (c *memberChannel) handlePacket(source *gateway, packet channel.Packet) {
	p := c.findPath(source)
	if p == nil {
		return
	}
	switch isOpenRoute := p.address != 0 && packet.Address == p.address; {
	case packet.Kind == channel.RecordPacket && c.state == open:
		if err := c.handleRecord(p, packet.Body); !errors.Is(err, channel.ErrForgedRecord) && err != nil {
			c.fail(err)
		} else if err != nil && isOpenRoute { // Another route may have carried an earlier channel.
			c.router.statistics.ForgedRecordCount++
		}
	case packet.Kind == channel.HandshakePacket && isOpenRoute && p.handshake != nil:
		p.handshake.deliverBytes(c.router.now, packet.Body)
	case packet.Kind == channel.ClosePacket && isOpenRoute:
		c.handleLostRoute(p, errRouteClosed)
	}
}

func (c *memberChannel) handleRecord(source *path, encoded []byte) error {
	r, stream, flightBytes := c.router, c.stream, c.stream.GetSentBytes()
	arrival, err := stream.HandleRecord(encoded)
	if err != nil {
		return err
	}
	if arrival.Number > c.receivedNumber { // The replica has the channel, so a new one would only repeat its requests.
		c.receivedNumber = arrival.Number
		r.host.RestartPingTimeout(r.now, c.member)
	}
	if arrival.Flags&channel.FlagProbe != 0 {
		c.handleProbeReply(source, arrival.Echo)
		return nil
	}
	if arrival.IsNewFragment {
		c.arrivalTime, c.pollDelay, c.hasUnechoedWrite = r.now, minPollDelay, false
	}
	hasReceivedPart := arrival.IsNewFragment && arrival.Flags&channel.FlagMore != 0
	hasDeliveredPart := flightBytes-stream.GetSentBytes() >= channel.MaxFragmentBytes && stream.GetSentBytes()+stream.GetUnsentBytes() > 0
	if hasReceivedPart || hasDeliveredPart {
		c.recordProgress(source.gateway)
	}
	c.updateUpload()
	c.applyEcho()
	for c.stream == stream { // The Host may close the channel.
		encoded, err := stream.TakeMessage(wire.MaxReplicaMessageBytes)
		if encoded == nil && err == nil && arrival.Flags&channel.FlagClose != 0 {
			return errClosedByReplica
		}
		if encoded == nil {
			return err
		}
		c.extraTransferDelay = 0
		message := &wire.ReplicaMessage{}
		if err := wire.DecodeBounded(encoded, message); err != nil {
			return fmt.Errorf("decode a message of %d bytes: %w", len(encoded), err)
		}
		if report, isReport := message.Body.(*wire.ReplicaMessage_HostCount); isReport {
			c.recordHostCount(report.HostCount)
		} else if err := r.host.HandleMessage(r.now, c.member, message, len(encoded)); err != nil {
			return err
		}
	}
	return nil
}

// sender is the clientcore.Sender of one handshake's stream.
type sender struct {
	channel *memberChannel
	stream  *channel.Stream
}

// maxUnsentBytes holds a window of the largest writes, in each of a few lanes.
const maxUnsentBytes = 128 << 20

func (s sender) Queue(messages ...wire.Encodable) error {
	if s.stream.GetUnsentBytes() > maxUnsentBytes {
		return fmt.Errorf("%d bytes wait for the replica, limit %d", s.stream.GetUnsentBytes(), maxUnsentBytes)
	}
	for _, message := range messages {
		s.stream.QueueMessage(wire.AppendEncoded(nil, message, message.SizeVT()), 0)
		if request, _ := message.(*wire.ClientMessage); request.GetWrite() != nil && s.canOmitEcho() {
			s.stream.OmitLastEcho()
		}
	}
	return nil
}

// canOmitEcho reports that the latest write needs no echo before its reply. On a wide-area network no reply comes in
// time to carry it, so each member's would take a packet. The next read or poll still exposes a dropped write.
func (s sender) canOmitEcho() bool {
	isIdle := s.stream.GetSentBytes()+s.stream.GetUnsentBytes() <= channel.MaxFragmentBytes
	return isIdle && s.channel.router.quorumRoundTrip > roundTripResolution
}

func (s sender) Close() {
	if s.channel.stream == s.stream {
		s.channel.fail(errClosedByHost)
	}
}
