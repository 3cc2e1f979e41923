//go:build linux || darwin

package transport

import "golang.org/x/sys/unix"

const hasNonblockingCalls = true

// limitUnsentBytes keeps the backlog out of the kernel, where a vote could not overtake bulk data.
func limitUnsentBytes(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*bulkFragmentBytes)
}
