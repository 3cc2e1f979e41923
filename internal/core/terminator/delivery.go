package terminator

import (
	"time"

	"github.com/rivenmoor/heptad/internal/core/frontend"
	"github.com/rivenmoor/heptad/internal/wire"
)

// DeliverMessages passes the messages that have arrived to the connection, as long as that takes them. The rest
// stay unacknowledged, so the host's window stops it as a full TCP buffer would.
func (c *Channel) DeliverMessages(effects *frontend.Effects) {
	c.mutex.Lock()
	c.deliverAndUnlock(effects)
}

// deliverAndUnlock calls the connection without the mutex, because the connection queues replies.
func (c *Channel) deliverAndUnlock(effects *frontend.Effects) {
	defer c.mutex.Unlock()
	if c.isDelivering {
		return
	}
	c.isDelivering = true
	wasBusy := effects.IsBusy
	for c.deliverNext(effects) {
		effects.IsBusy = true // A job that runs inline is not charged, so a pipelined message must wait for its turn.
	}
	c.isDelivering, effects.IsBusy = false, wasBusy
	if c.stream.OwesAcknowledgement() {
		c.sendEmptyRecord(effects)
	}
	if c.stream.OwesEcho() && !c.isClosed {
		c.scheduleTick()
	}
}

// deliverNext returns false without having released the mutex, so it misses no record and no Client.Resume.
func (c *Channel) deliverNext(effects *frontend.Effects) bool {
	if c.isReleased {
		return false
	}
	if c.connection.IsBlocked() {
		if c.scheduleTick(); c.pongTime.IsZero() {
			c.pongTime = effects.Now.Add(blockedPongInterval)
		}
		return false
	}
	if c.pongTime = (time.Time{}); c.isClosed {
		c.isReleased = true
		c.mutex.Unlock()
		defer c.mutex.Lock()
		c.connection.Close()
		return true
	}
	if c.connection.GetReadDelay(effects.Now) > 0 {
		c.scheduleTick()
		return false
	}
	if c.stream.GetUnsentBytes() > backpressureBytes {
		return false
	}
	maxBytes := maxStrangerMessageBytes
	if c.stream.HasSession() {
		maxBytes = wire.MaxClientMessageBytes
	}
	message, err := c.stream.TakeMessage(maxBytes)
	if err != nil {
		c.closeLocked()
		return true
	}
	if message == nil && !c.hasProgress {
		return false
	}
	c.hasProgress = false
	c.mutex.Unlock()
	defer c.mutex.Lock()
	if message != nil {
		c.connection.HandleMessage(message, effects)
	} else {
		c.connection.HandleProgress(effects)
	}
	return true
}
