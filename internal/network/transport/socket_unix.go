//go:build linux || darwin

package transport

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const hasNonblockingCalls = true

// limitUnsentBytes keeps the backlog out of the kernel, where a vote could not overtake bulk data.
func limitUnsentBytes(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*bulkFragmentBytes)
}

// isClosedByPeer reports whether the next read of tcp would find its end. It consumes nothing and does not block.
func isClosedByPeer(tcp net.Conn) (isClosed bool) {
	conn, hasDescriptor := tcp.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		count, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		isClosed = (err == nil && count == 0) || errors.Is(err, unix.ECONNRESET)
	})
	return isClosed || err != nil
}
