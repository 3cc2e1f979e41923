//go:build !linux

package connpool

import (
	"net"
	"time"
)

// readKernelRoundTrip has no measurement on this system.
func readKernelRoundTrip(*net.TCPConn) time.Duration { return 0 }
