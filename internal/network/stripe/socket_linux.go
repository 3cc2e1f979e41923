package stripe

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setCongestionControl selects the first of algorithms that the kernel permits. A failure affects only performance.
func setCongestionControl(conn optionSocket, algorithms []string) {
	if raw := conn.GetRawConn(); raw != nil {
		_ = raw.Control(func(fd uintptr) {
			for _, algorithm := range algorithms {
				if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
					return
				}
			}
		})
	}
}

// socketMonitor reads a socket's TCP_INFO without allocating. It is not safe for concurrent use.
type socketMonitor struct {
	raw      syscall.RawConn // Nil if the connection has no descriptor.
	readOnce func(fd uintptr)
	info     unix.TCPInfo
	errno    syscall.Errno
}

func newSocketMonitor(conn optionSocket) *socketMonitor {
	monitor := &socketMonitor{raw: conn.GetRawConn()}
	monitor.readOnce = func(fd uintptr) {
		length := uint32(unix.SizeofTCPInfo)
		_, _, monitor.errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&monitor.info)), uintptr(unsafe.Pointer(&length)), 0)
	}
	return monitor
}

func (m *socketMonitor) refreshInfo() bool {
	return m.raw != nil && m.raw.Control(m.readOnce) == nil && m.errno == 0
}

// hasSendWindow reports whether the kernel would transmit one more packet at once, or true if that is unknown.
func (m *socketMonitor) hasSendWindow() bool {
	if !m.refreshInfo() {
		return true
	}
	inFlightCount := m.info.Unacked - m.info.Sacked - m.info.Lost + m.info.Retrans
	return m.info.Notsent_bytes == 0 && inFlightCount < m.info.Snd_cwnd
}

// getPacketBytes returns the socket's maximum segment size at the latest call of another method, or zero.
func (m *socketMonitor) getPacketBytes() int { return int(m.info.Snd_mss) }

// readMinRoundTrip returns the kernel's measurement, or zero if it has none.
func (m *socketMonitor) readMinRoundTrip() time.Duration {
	if !m.refreshInfo() {
		return 0
	}
	return time.Duration(min(m.info.Min_rtt, m.info.Rtt)) * time.Microsecond
}
