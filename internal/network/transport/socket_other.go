//go:build !linux && !darwin

package transport

import (
	"errors"
	"net"
)

// hasNonblockingCalls is false, which leaves every write to a goroutine.
const hasNonblockingCalls = false

// ReadWithoutBlocking is not supported on this system.
func ReadWithoutBlocking(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteWithoutBlocking is not supported on this system.
func WriteWithoutBlocking(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func limitUnsentBytes(uintptr) {}

func isClosedByPeer(net.Conn) bool { return false }
