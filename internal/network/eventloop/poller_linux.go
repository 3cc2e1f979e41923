package eventloop

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/heptad/internal/network/transport"
)

const (
	eventBatchSize = 512
	hangUpEvents   = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// epollPoller has two epoll instances. socketsFD watches the sockets. waitFD watches a timer, the wakeups and, only
// during waitForEvent, socketsFD. The loop parks in the Go runtime's poller, on waitFD. So no thread blocks in a system
// call, and a packet that arrives between two ticks wakes nothing.
//
// The timer is a timerfd, because the runtime rounds its own timeouts up to a millisecond.
type epollPoller struct {
	socketsFD, waitFD, timerFD, wakeFD int
	waitFile                           *os.File
	waitConn                           syscall.RawConn
	// pollWaitEvents is kept here so that a wait allocates no closure.
	pollWaitEvents func(fd uintptr) bool
	// isWatchingSockets is true while waitFD would report socketsFD.
	isWatchingSockets bool
	// timerDeadline is the zero time unless the timer is running.
	timerDeadline time.Time
	// descriptors is indexed by file descriptor.
	descriptors []*descriptor
	events      [eventBatchSize]unix.EpollEvent
}

func newSystemPoller() (poller, error) {
	p := &epollPoller{}
	var errs [4]error
	p.socketsFD, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.waitFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timerFD, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	p.wakeFD, errs[3] = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	// After a failure above, these calls fail with the descriptor -1. Edge triggering saves reading the counters.
	err := cmp.Or(cmp.Or(errs[:]...), unix.SetNonblock(p.waitFD, true),
		controlEpoll(p.waitFD, unix.EPOLL_CTL_ADD, p.timerFD, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.waitFD, unix.EPOLL_CTL_ADD, p.wakeFD, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.waitFD, unix.EPOLL_CTL_ADD, p.socketsFD, unix.EPOLLONESHOT))
	p.waitFile, p.pollWaitEvents = os.NewFile(uintptr(p.waitFD), "event loop"), p.consumeWaitEvents
	if err == nil {
		err = p.waitFile.SetReadDeadline(time.Time{}) // It fails if the runtime's poller has refused the file.
	}
	if err == nil {
		p.waitConn, err = p.waitFile.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// The system calls of a turn cannot block, so they bypass the scheduler, like those of package transport.

func controlEpoll(epollFD, operation, fd int, events uint32) error {
	return unix.EpollCtl(epollFD, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// pollEvents returns the ready events of epollFD, which are valid until the next call.
func (p *epollPoller) pollEvents(epollFD int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(epollFD), uintptr(unsafe.Pointer(&p.events[0])), eventBatchSize, 0, 0, 0)
	requireSuccess("epoll_pwait", errno) // Without a timeout, no signal interrupts it.
	return p.events[:count]
}

// requireSuccess checks a system call that fails only for invalid arguments.
func requireSuccess(callName string, errno syscall.Errno) {
	if errno != 0 {
		panic(os.NewSyscallError(callName, errno))
	}
}

func (p *epollPoller) pollSockets() {
	// The bound ends the phase even if events arrive as fast as they are fetched.
	for range len(p.descriptors)/eventBatchSize + 1 {
		events := p.pollEvents(p.socketsFD)
		for _, event := range events {
			// A child process holds closed descriptors until its exec, so an event can be stale.
			if ready := p.descriptors[event.Fd]; ready != nil {
				ready.handleEvents(event.Events)
			}
		}
		if len(events) < eventBatchSize {
			return
		}
	}
}

func (p *epollPoller) consumeWaitEvents(uintptr) (hasEvent bool) {
	events := p.pollEvents(p.waitFD)
	for _, event := range events {
		switch int(event.Fd) {
		case p.socketsFD:
			p.isWatchingSockets = false
		case p.timerFD:
			p.timerDeadline = time.Time{}
		}
	}
	return len(events) > 0
}

func (p *epollPoller) waitForEvent(deadline time.Time) {
	// A timer that expires too early costs one empty turn, and setting it costs a system call in every turn.
	if p.timerDeadline.IsZero() || deadline.Before(p.timerDeadline) {
		if !p.setTimer(deadline) {
			return
		}
	}
	if !p.isWatchingSockets {
		p.isWatchingSockets = true
		if err := controlEpoll(p.waitFD, unix.EPOLL_CTL_MOD, p.socketsFD, unix.EPOLLIN|unix.EPOLLONESHOT); err != nil {
			panic(os.NewSyscallError("epoll_ctl", err))
		}
	}
	p.parkGoroutine()
}

func (p *epollPoller) sleepUntil(deadline time.Time) {
	if p.setTimer(deadline) {
		p.parkGoroutine()
	}
}

func (p *epollPoller) parkGoroutine() {
	if err := p.waitConn.Read(p.pollWaitEvents); err != nil {
		panic(fmt.Sprintf("wait for the event loop's epoll instance: %v", err))
	}
}

// setTimer returns false, and changes nothing, if deadline has passed.
func (p *epollPoller) setTimer(deadline time.Time) (isSet bool) {
	delay := time.Until(deadline)
	if delay <= 0 {
		return false
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME,
		uintptr(p.timerFD), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	requireSuccess("timerfd_settime", errno)
	p.timerDeadline = deadline
	return true
}

func (p *epollPoller) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), 8)
	requireSuccess("write", errno)
}

func (p *epollPoller) close() {
	_ = p.waitFile.Close()
	for _, fd := range []int{p.socketsFD, p.timerFD, p.wakeFD} {
		_ = unix.Close(fd)
	}
}

// convertConn duplicates the descriptor and closes tcp. That removes the socket from the runtime's poller, which would
// wake a thread for each packet.
func (p *epollPoller) convertConn(tcp net.Conn) (device, error) {
	raw := getRawConn(tcp)
	if raw == nil {
		return nil, nil
	}
	converted := &descriptor{poller: p}
	var duplicateErr error
	err := raw.Control(func(fd uintptr) { converted.fd, duplicateErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(err, duplicateErr); err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of a connection: %w", err)
	}
	_ = tcp.Close()
	return converted, nil
}

// descriptor is a device that is registered once, with edge triggering.
type descriptor struct {
	poller *epollPoller
	owner  *socket // Nil before start.
	fd     int     // -1 after close.
	// isDrained is true if the next byte will cause an event. After a hang-up there is no further event.
	isDrained, hasHangUp bool
}

func (d *descriptor) start(owner *socket) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	if err := controlEpoll(d.poller.socketsFD, unix.EPOLL_CTL_ADD, d.fd, events); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	for len(d.poller.descriptors) <= d.fd {
		d.poller.descriptors = append(d.poller.descriptors, nil)
	}
	d.owner, d.poller.descriptors[d.fd] = owner, d
	return nil
}

func (d *descriptor) handleEvents(events uint32) {
	d.hasHangUp = d.hasHangUp || events&hangUpEvents != 0
	if events&(unix.EPOLLIN|hangUpEvents) != 0 {
		d.isDrained = false
		d.owner.markReadable()
	}
	if events&(unix.EPOLLOUT|hangUpEvents) != 0 {
		d.owner.markWritable()
	}
}

func (d *descriptor) GetRawConn() syscall.RawConn { return descriptorControl{descriptor: d} }

func (d *descriptor) Read(buffer []byte) (int, error) {
	if d.isDrained {
		return 0, transport.ErrWouldBlock
	}
	byteCount, err := transport.ReadWithoutBlocking(uintptr(d.fd), buffer)
	// A short read has emptied the socket, which saves the call that would fail with EAGAIN.
	d.isDrained = byteCount < len(buffer) && !d.hasHangUp
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, convertError("recvfrom", err)
}

func (d *descriptor) Write(data []byte) (int, error) {
	byteCount, err := transport.WriteWithoutBlocking(uintptr(d.fd), data)
	return byteCount, convertError("sendto", err)
}

func convertError(callName string, err error) error {
	if errors.Is(err, unix.EAGAIN) {
		return transport.ErrWouldBlock
	}
	return os.NewSyscallError(callName, err)
}

func (d *descriptor) close() {
	if d.owner != nil {
		d.poller.descriptors[d.fd] = nil
	}
	_ = unix.Close(d.fd)
	d.fd = -1
}

// descriptorControl is the syscall.RawConn of a descriptor, for socket options only.
type descriptorControl struct{ descriptor *descriptor }

func (c descriptorControl) Control(function func(fd uintptr)) error {
	if c.descriptor.fd < 0 {
		return net.ErrClosed
	}
	function(uintptr(c.descriptor.fd))
	return nil
}

func (descriptorControl) Read(func(fd uintptr) bool) error { return errors.ErrUnsupported }

func (descriptorControl) Write(func(fd uintptr) bool) error { return errors.ErrUnsupported }
