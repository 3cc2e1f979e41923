//go:build !linux

package transport

import "time"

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

// Interrupt ends the current or the next Poll.
func (p *Poller) Interrupt() {
	select {
	case p.interrupts <- struct{}{}:
	default:
	}
}

func (p *Poller) serveAdopted(*Conn, FrameHandler) (isAdopted bool, err error) { return false, nil }
