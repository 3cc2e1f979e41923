//go:build !linux && !darwin

package transport

import (
	"errors"
	"net"
)

// hasNonblockingCalls is false, which leaves every write to a goroutine.
const hasNonblockingCalls = false

func readWithoutBlocking(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func writeWithoutBlocking(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func limitUnsentBytes(uintptr) {}

func isClosedByPeer(net.Conn) bool { return false }
