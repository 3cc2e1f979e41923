package terminator

import (
	"errors"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/protocol/channel"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	// maxStrangerMessageBytes holds a session proof with the longest chain.
	maxStrangerMessageBytes = 64 << 10
	// No message is delivered while more than backpressureBytes of replies wait for the window. Replies to earlier
	// requests may still follow, up to maxUnsentBytes.
	backpressureBytes = 256 << 10
	maxUnsentBytes    = 3 * wire.MaxReplicaMessageBytes
	// A blocked connection cannot be pinged. Its host would reconnect, which adds to the overload.
	blockedPongInterval = time.Second
	// An attachment of a few bytes makes the replica repeat up to a window of replies. After a burst, a channel gets 1 MiB per second of those.
	repeatTimePerByte = time.Second >> 20
	repeatBurstTime   = 4 * time.Second
)

var (
	errClosed    = errors.New("the channel is closed")
	errQueueFull = errors.New("the host does not acknowledge its replies")
)

// Channel is the replica's end of one host's channel. It implements frontend.Sender.
type Channel struct {
	terminator *Terminator
	connection Connection

	mutex  sync.Mutex
	stream *channel.Stream
	// route is nil from detachTime until the next attachment, whose record must be later than attachmentNumber.
	route            *Route
	attachmentNumber uint64
	// repeatTime is when the replies that attachments have repeated will be paid for.
	repeatTime time.Time
	// hostCount is the last that was sent.
	hostCount uint32
	// strangerLink counts the channel until it has a session.
	strangerLink                     *Link
	openTime, detachTime, recordTime time.Time
	// pongTime is zero unless the connection is blocked.
	pongTime time.Time
	// One caller at a time is delivering. hasProgress reports a part of a long message that the connection has not heard of.
	isDelivering, hasProgress bool
	// isTimed reports that the channel is in Terminator.timed, and isEchoDue that it owed an echo at the last tick.
	isTimed, isEchoDue bool
	// A closed channel is released once its connection is not blocked.
	isClosed, isReleased bool
}

func (t *Terminator) openChannel(route *Route, exporter channel.Exporter, now time.Time) *Channel {
	c := &Channel{terminator: t, stream: exporter.NewStream(channel.ReplicaEnd), route: route, strangerLink: route.Link, openTime: now, recordTime: now}
	c.connection = t.driver.AcceptChannel(c, exporter)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.scheduleTick(); !t.addChannel(c) {
		c.closeLocked()
	}
	return c
}

// scheduleTick requires c.mutex.
func (c *Channel) scheduleTick() {
	if t := c.terminator; !c.isTimed {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		c.isTimed, t.timed = true, append(t.timed, c)
	}
}

// RecordSession lifts the limits of a channel without a session.
func (c *Channel) RecordSession() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream.RecordSession()
	c.releaseStranger()
}

func (c *Channel) releaseStranger() {
	if c.strangerLink != nil {
		c.strangerLink.strangerCount.Add(-1)
		c.strangerLink = nil
	}
}

// Queue sends the messages as far as the window allows, and keeps them until the host acknowledges them.
func (c *Channel) Queue(messages ...wire.Encodable) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errClosed
	}
	if c.stream.GetUnsentBytes() > maxUnsentBytes {
		return errQueueFull
	}
	if hostCount := c.terminator.hostCount.Load(); hostCount != c.hostCount {
		c.hostCount = hostCount
		report := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_HostCount{HostCount: hostCount}}
		c.stream.QueueMessage(wire.Encode(report), channel.DeferrableGroup)
	}
	for _, message := range messages {
		reply, _ := message.(*wire.ReplicaMessage)
		c.stream.QueueMessage(wire.AppendEncoded(nil, message, message.SizeVT()), channel.GetMessageGroup(reply))
	}
	c.sendFragments()
	return nil
}

func (c *Channel) sendFragments() (hasSent bool) {
	if hasSent = c.route != nil && c.stream.SendFragments(c.route.Link.sink, c.route.address); hasSent {
		c.isEchoDue = false
	}
	return hasSent
}

func (c *Channel) sendEmptyRecord(effects *frontend.Effects) {
	if c.route != nil {
		c.isEchoDue = false
		c.stream.SendEmptyRecord(c.route.Link.sink, c.route.address, 0)
		effects.ScheduleFlush(c.route.Link.sink)
	}
}

func (c *Channel) sendOwedEcho(effects *frontend.Effects) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream.OwesEcho() {
		c.sendEmptyRecord(effects)
	}
}

// Flush flushes the link of the current route.
func (c *Channel) Flush() {
	c.mutex.Lock()
	route := c.route
	c.mutex.Unlock()
	if route != nil {
		route.Link.sink.Flush()
	}
}

// GetGatewayCompany returns the company of the current route's gateway. It implements frontend.GatewaySender.
func (c *Channel) GetGatewayCompany() (company int, isAttached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.route == nil {
		return 0, false
	}
	return c.route.Link.Company, true
}

// GetQueuedBytes returns the size of the replies that wait for the window or for a route.
func (c *Channel) GetQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stream.GetUnsentBytes()
}

// GetBufferedBytes returns the size of all messages that the channel holds, in both directions.
func (c *Channel) GetBufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stream.GetBufferedBytes()
}

// Close ends the channel. Its connection is closed by the next tick.
func (c *Channel) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
}

func (c *Channel) closeLocked() {
	if c.isClosed {
		return
	}
	if route := c.route; route != nil {
		c.stream.SendEmptyRecord(route.Link.sink, route.address, channel.FlagClose)
		route.close()
		route.Link.sink.Flush()
	}
	c.isClosed, c.route = true, nil
	c.releaseStranger()
	c.terminator.removeChannel(c)
	c.scheduleTick()
}

// detach takes a route that has ended. Only a channel with a session is worth keeping.
func (c *Channel) detach(ended *Route, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.route == ended {
		c.route, c.detachTime = nil, now
		if c.scheduleTick(); !c.stream.HasSession() {
			c.closeLocked()
		}
	}
}

// handleRecord takes newRoute, or nil, for an attachment, and reports whether the channel has moved there.
func (c *Channel) handleRecord(newRoute *Route, encoded []byte, effects *frontend.Effects) (hasMoved bool) {
	c.mutex.Lock()
	arrival, err := c.stream.HandleRecord(encoded)
	switch {
	case errors.Is(err, channel.ErrForgedRecord):
		c.terminator.counters.ForgedRecordCount.Add(1)
	case err != nil || c.isClosed || arrival.Flags&channel.FlagClose != 0:
		c.closeLocked()
	default:
		if hasMoved = newRoute != nil && arrival.Number > c.attachmentNumber && c.repeatTime.Sub(effects.Now) < repeatBurstTime; hasMoved {
			c.attach(newRoute, arrival.Number, effects.Now)
		}
		if arrival.IsNewFragment {
			c.recordTime, c.hasProgress = effects.Now, c.hasProgress || arrival.Flags&channel.FlagMore != 0
		}
		if c.sendFragments() {
			effects.ScheduleFlush(c.route.Link.sink)
		} else if hasMoved {
			c.sendEmptyRecord(effects)
		}
	}
	c.deliverAndUnlock(effects)
	return hasMoved
}

func (c *Channel) attach(route *Route, number uint64, now time.Time) {
	c.repeatTime = now.Add(max(0, c.repeatTime.Sub(now)) + time.Duration(c.stream.GetSentBytes())*repeatTimePerByte)
	if c.route != nil {
		c.route.close()
	}
	c.route, c.attachmentNumber = route, number
	c.terminator.counters.AttachmentCount.Add(1)
	route.register()
	c.stream.Rewind()
}

func (c *Channel) handleTick(effects *frontend.Effects) {
	now := effects.Now
	c.mutex.Lock()
	c.isTimed = false
	if !c.stream.HasSession() && now.Sub(c.openTime) > SessionTimeout || c.route == nil && now.Sub(c.detachTime) > detachedTimeout || now.Sub(c.recordTime) > idleTimeout {
		c.closeLocked()
	}
	if !c.pongTime.IsZero() && now.After(c.pongTime) && c.route != nil {
		c.pongTime = now.Add(blockedPongInterval)
		c.stream.QueueMessage(wire.Encode(&wire.ReplicaMessage{Body: &wire.ReplicaMessage_Pong{Pong: true}}), 0)
		c.sendFragments()
		effects.ScheduleFlush(c.route.Link.sink)
	}
	if c.isEchoDue && c.stream.OwesEcho() {
		c.sendEmptyRecord(effects)
	}
	if c.isEchoDue = c.stream.OwesEcho(); !c.isClosed && (c.route == nil || !c.stream.HasSession()) {
		c.scheduleTick()
	}
	c.deliverAndUnlock(effects)
}
