package transport

import (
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
	for _, event := range p.events[:max(0, count)] {
		p.mutex.Lock()
		ready := p.sockets[event.Fd]
		p.mutex.Unlock()
		if ready != nil {
			ready.handleEvents(event.Events)
		}
	}
}

// Interrupt ends the wait of a Poll in progress.
func (p *Poller) Interrupt() {
	if p.isWaiting.Swap(false) {
		_, _ = unix.Write(p.interruptFD, binary.NativeEndian.AppendUint64(make([]byte, 0, 8), 1)) // The counter cannot overflow.
		runtime.KeepAlive(p)
	}
}
