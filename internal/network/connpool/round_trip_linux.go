package connpool

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readKernelRoundTrip returns the kernel's measurement of the TCP handshake, or zero if it has none.
func readKernelRoundTrip(tcp *net.TCPConn) (roundTrip time.Duration) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has no measurement.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}
