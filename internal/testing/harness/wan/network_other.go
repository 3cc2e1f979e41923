//go:build !linux

package wan

import (
	"context"
	"net"
)

// Network requires Linux.
type Network struct{}

// CheckAvailable returns ErrUnavailable.
func CheckAvailable() error { return ErrUnavailable }

// EnterNewNamespace returns ErrUnavailable.
func EnterNewNamespace() error { return ErrUnavailable }

// Start returns ErrUnavailable.
func Start([][]Path, uint64) (*Network, error) { return nil, ErrUnavailable }

// SetPaths does nothing.
func (*Network) SetPaths([][]Path) {}

// EnterNode returns ErrUnavailable.
func (*Network) EnterNode(int) error { return ErrUnavailable }

// DialFromNode returns ErrUnavailable.
func (*Network) DialFromNode(context.Context, int, string) (net.Conn, error) {
	return nil, ErrUnavailable
}

// CountDeliveredPackets returns 0.
func (*Network) CountDeliveredPackets() int64 { return 0 }

// ReadStatistics returns ErrUnavailable.
func (*Network) ReadStatistics() (Statistics, error) { return Statistics{}, ErrUnavailable }

// Close does nothing.
func (*Network) Close() error { return nil }
