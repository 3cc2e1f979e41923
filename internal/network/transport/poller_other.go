//go:build !linux

package transport

import (
	"context"
	"time"
)

// Poller leaves each connection to the goroutine that calls Serve. poller_linux.go documents the methods.
type Poller struct{ interrupts chan struct{} }

// NewPoller cannot fail on this system.
func NewPoller() (*Poller, error) { return &Poller{interrupts: make(chan struct{}, 1)}, nil }

// Poll only waits.
func (p *Poller) Poll(getTimeout func() time.Duration) {
	if timeout := getTimeout(); timeout > 0 {
		select {
		case <-p.interrupts:
		case <-time.After(timeout):
		}
	}
}

// BypassStalledPolls has nothing to do, because Poll runs no handler.
func (p *Poller) BypassStalledPolls(context.Context, time.Duration) {}

// Interrupt ends the current or the next Poll.
func (p *Poller) Interrupt() {
	select {
	case p.interrupts <- struct{}{}:
	default:
	}
}

func (p *Poller) serveAdopted(*Conn, FrameHandler) (isAdopted bool, err error) { return false, nil }
