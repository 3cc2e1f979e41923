package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/core/clientcore"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A handshake's timeout doubles with each one that has expired, until it outlasts a busy replica's queue.
const (
	minHandshakeTimeout = 1250 * time.Millisecond
	maxHandshakeTimeout = 10 * time.Second
)

var (
	errClosedByHost     = errors.New("the host has closed the channel")
	errClosedByReplica  = errors.New("the replica has closed the channel")
	errRouteClosed      = errors.New("the gateway states that the replica has refused or forgotten the channel")
	errHandshakeTimeout = errors.New("the handshake through the gateway has timed out")
)

type channelState int

const (
	// idle has no Dial of the Host.
	idle channelState = iota
	// waiting lacks a gateway for its handshake.
	waiting
	handshaking
	open
	// failed has yet to be reported to the Host.
	failed
)

// Handshake is one TLS handshake through a gateway. Its address identifies it.
type Handshake struct {
	clientcore.Dial
	pipe      channel.Pipe
	startTime time.Time
	// roundTrip is the time from the first bytes sent to the first received.
	sendTime  time.Time
	roundTrip time.Duration
}

// memberChannel is the channel to one member, over all its handshakes.
type memberChannel struct {
	router *Router
	member int
	state  channelState
	err    error
	dial   clientcore.Dial

	handshake        *Handshake
	handshakeTimeout time.Duration
	stream           *channel.Stream
	// lostCount counts the routes that have ended since the Host's dial or the last echo.
	lostCount int
	routeState
}

func (c *memberChannel) start(dial clientcore.Dial) {
	c.state, c.dial, c.lostCount, c.troubleTime = waiting, dial, 0, c.router.now.Add(minHandshakeTimeout)
}

// fail ends the channel. The replica is told if it may not know.
func (c *memberChannel) fail(cause error) {
	if c.state == open && c.hasRoute {
		c.stream.SendEmptyRecord(c.getSink(), c.address, channel.FlagClose)
	}
	c.abortHandshake()
	c.closeRoute()
	c.state, c.err, c.stream = failed, cause, nil
}

func (c *memberChannel) abortHandshake() {
	if c.handshake != nil {
		c.handshake.pipe.Abort()
		c.handshake, c.state = nil, waiting
	}
}

func (c *memberChannel) advance() {
	r := c.router
	if c.state == waiting {
		if index, isFound, err := r.chooseGateway(c.member, c.slot); err != nil {
			c.fail(err)
		} else if isFound {
			c.openRoute(index)
			c.state, c.handshake = handshaking, &Handshake{Dial: c.dial, startTime: r.now}
			c.handshake.pipe, c.handshakeTimeout = r.config.Driver.StartHandshake(c.handshake), max(c.handshakeTimeout, minHandshakeTimeout)
		}
	}
	if c.state == handshaking && r.isDue(c.handshake.startTime.Add(c.handshakeTimeout)) {
		c.fail(errHandshakeTimeout)
		c.handshakeTimeout = min(2*c.handshakeTimeout, maxHandshakeTimeout)
		c.blameGateway()
	}
	if c.state == open {
		c.advanceRoute()
	}
}

// SendHandshake sends bytes of a handshake, unless that was aborted.
func (r *Router) SendHandshake(now time.Time, handshake *Handshake, sent []byte) {
	if c := r.channels[handshake.Member]; c.handshake == handshake {
		handshake.sendTime = now
		for chunk := range slices.Chunk(sent, channel.MaxFragmentBytes) {
			c.getSink().QueuePacket(channel.Packet{Kind: channel.HandshakePacket, Address: c.address, Body: chunk})
		}
	}
}

// EndHandshake takes the exporter value of a handshake, or why it has failed.
func (r *Router) EndHandshake(now time.Time, handshake *Handshake, exporter channel.Exporter, err error) {
	c := r.channels[handshake.Member]
	if r.now = now; c.handshake != handshake {
		return
	}
	if err != nil {
		c.fail(err)
		c.blameGateway()
		return
	}
	c.state, c.handshake, c.handshakeTimeout, c.stream, c.err = open, nil, 0, exporter.NewStream(channel.HostEnd), nil
	c.roundTrip, c.awaitedNumber, c.lastFragmentNumber, c.failureCount = min(handshake.roundTrip, maxInitialRoundTrip), 0, 0, 0
	connection := clientcore.Connection{
		Sender: sender{channel: c, stream: c.stream}, Exporter: exporter, Members: c.dial.Members,
		RoundTrip: handshake.roundTrip, HandshakeDuration: now.Sub(handshake.startTime),
	}
	if err := r.host.HandleConnected(now, c.member, connection); err != nil {
		c.fail(err)
	}
}

// handlePacket takes a record from any route, because the record proves itself.
func (c *memberChannel) handlePacket(source slotIndex, packet channel.Packet) {
	switch isCurrent := c.hasRoute && source == c.slot && packet.Address == c.address; {
	case packet.Kind == channel.RecordPacket && c.state == open:
		if err := c.handleRecord(packet.Body); !errors.Is(err, channel.ErrForgedRecord) && err != nil {
			c.fail(err)
		} else if err != nil && isCurrent { // Another route may have carried an earlier channel.
			c.router.statistics.ForgedRecordCount++
		}
	case packet.Kind == channel.HandshakePacket && c.state == handshaking && isCurrent:
		if c.handshake.roundTrip == 0 && !c.handshake.sendTime.IsZero() {
			c.handshake.roundTrip = c.router.now.Sub(c.handshake.sendTime)
		}
		c.handshake.pipe.Deliver(packet.Body)
	case packet.Kind == channel.ClosePacket && isCurrent:
		c.handleLostRoute(errRouteClosed)
	}
}

func (c *memberChannel) handleRecord(encoded []byte) error {
	r, stream := c.router, c.stream
	arrival, err := stream.HandleRecord(encoded)
	if err != nil {
		return err
	}
	if c.applyEcho(); arrival.IsNewFragment && arrival.Flags&channel.FlagMore != 0 {
		r.fragmentTime = r.now
		r.host.HandleProgress(r.now, c.member)
	}
	for c.stream == stream { // The Host may close the channel.
		encoded, err := stream.TakeMessage(wire.MaxReplicaMessageBytes)
		if encoded == nil && err == nil && arrival.Flags&channel.FlagClose != 0 {
			return errClosedByReplica
		}
		if encoded == nil {
			return err
		}
		message := &wire.ReplicaMessage{}
		if err := wire.DecodeBounded(encoded, message); err != nil {
			return fmt.Errorf("decode a message of %d bytes: %w", len(encoded), err)
		}
		if err := r.host.HandleMessage(r.now, c.member, message, len(encoded)); err != nil {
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
	}
	return nil
}

// Flush does nothing, because TakeEffects sends what is queued.
func (sender) Flush() {}

func (s sender) Close() {
	if s.channel.stream == s.stream {
		s.channel.fail(errClosedByHost)
	}
}
