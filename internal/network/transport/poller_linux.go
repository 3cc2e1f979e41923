package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Poller reads many connections on the goroutine that calls Poll. The Go runtime would wake a goroutine, and often
// a thread, for each message. It would also poll only on an idle processor, and then queue all other goroutines
// behind the readers.
type Poller struct {
	epollFD, interruptFD int
	isWaiting            atomic.Bool
	events               [256]unix.EpollEvent
	// handlerPhase is odd while a Poll runs handlers.
	handlerPhase atomic.Uint64

	mutex   sync.Mutex
	sockets map[int32]*polledSocket // By descriptor.
}

// NewPoller returns a Poller whose descriptors are closed once neither it nor any of its connections is reachable.
func NewPoller() (*Poller, error) {
	p := &Poller{sockets: map[int32]*polledSocket{}}
	closeDescriptor := func(fd int) { _ = unix.Close(fd) }
	var err error
	if p.epollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	runtime.AddCleanup(p, closeDescriptor, p.epollFD)
	if p.interruptFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, fmt.Errorf("eventfd: %w", err)
	}
	runtime.AddCleanup(p, closeDescriptor, p.interruptFD)
	// Edge-triggered, so that its counter need not be read.
	if err := unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, p.interruptFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.interruptFD)}); err != nil {
		return nil, fmt.Errorf("epoll_ctl: %w", err)
	}
	return p, nil
}

// Poll waits for a ready connection, for Interrupt or for the timeout, which it rounds up to a millisecond. It
// then runs the handlers of the ready connections. An Interrupt that follows the call of getTimeout is never lost.
// One goroutine at a time may call Poll, and large messages are sent only while some goroutine does.
func (p *Poller) Poll(getTimeout func() time.Duration) {
	p.isWaiting.Store(true)
	count, _ := unix.EpollWait(p.epollFD, p.events[:], int(max(0, getTimeout()+time.Millisecond-1).Milliseconds())) // It fails only with EINTR.
	p.isWaiting.Store(false)
	p.handlerPhase.Add(1)
	defer p.handlerPhase.Add(1)
	p.handleEvents(p.events[:max(0, count)], true)
}

func (p *Poller) handleEvents(events []unix.EpollEvent, shouldRead bool) {
	for _, event := range events {
		p.mutex.Lock()
		ready := p.sockets[event.Fd]
		p.mutex.Unlock()
		if ready != nil {
			ready.handleEvents(event.Events, shouldRead)
		}
	}
}

// BypassStalledPolls keeps a handler that blocks from stalling the other connections, until ctx ends. Once a Poll has
// spent between one and two intervals in its handlers, the ready connections continue on their own goroutines.
func (p *Poller) BypassStalledPolls(ctx context.Context, interval time.Duration) {
	var events [len(p.events)]unix.EpollEvent
	for delay, previousPhase := interval, uint64(0); ; {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		phase := p.handlerPhase.Load()
		if delay = interval; phase%2 == 1 && phase == previousPhase {
			count, _ := unix.EpollWait(p.epollFD, events[:], 0) // It fails only with EINTR.
			p.handleEvents(events[:max(0, count)], false)
			delay = time.Millisecond // The stalled connection may stay ready, so a wait in the kernel would spin.
		}
		previousPhase = phase
	}
}

// Interrupt ends the wait of a Poll in progress.
func (p *Poller) Interrupt() {
	if p.isWaiting.Swap(false) {
		_, _ = unix.Write(p.interruptFD, binary.NativeEndian.AppendUint64(make([]byte, 0, 8), 1)) // The counter cannot overflow.
		runtime.KeepAlive(p)
	}
}
